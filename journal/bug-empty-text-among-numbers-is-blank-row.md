# An empty text among numbers is skipped by a job that maps lines (open)

Found by a model testing the fixes of formats.

- **How it showed.** An only column with the texts `""`, `1` and `2`, written with `--output-header`, gives two records to a job that maps lines. The summary counts one blank row. A typed job reads three.
- **Cause.** Without types, a valid record has a number where the first rows have one, and a blank row that is no valid record is skipped.
- **Why the bytes are ambiguous.** Millrace writes the same file for an `Optional<Long>` with a null, and Python's `csv` writes `""` for a blank row of one column. Jobs that call `parseLong` on each line rely on the documented skip, and would fail if the row were a record.
  No other spelling of empty text exists in CSV, so no fix was built.
- **Test.** `AmbiguousLinesTest.emptyTextAmongNumbersIsARecordOfAJobThatMapsLines` is expected to fail.
- **Cost.** None.
