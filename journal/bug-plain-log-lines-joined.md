# Lines of a log were joined as CSV

Found by a model testing formats.

- **How it showed.** A log4j file gave 7 records for 108.
- **Cause.** The commas in its timestamps made it CSV, and the lines between two unrelated quotes became one field.
- **Fix.** A layout records whether its quoting is only guessed, and `MultiLineRecords` then compares both readings of each record of several lines. Without a header the job fails if both end lines, or two inner lines, have the table's number of fields, or if the joined record has another. A file whose only rows hold such an inner line is not CSV at all. Failing at any one inner line was tried first; it refused the headerless CSV of three existing tests, whose last line is no row of the table. That shape is still joined, and `AmbiguousLinesTest.strayQuotesAroundOneWholeLineOfALogNeedAnOption` is expected to fail.
- **Test.** `AmbiguousLinesTest.strayQuotesDoNotJoinTheLinesOfALog`, and the restored inputs of `JobFailuresTest.lineBreakInCsvFieldIsNeverMisread` and `MultiLineCsvTest`.
- **Cost.** Real CSV without a suffix needs `--input-format csv` if a field looks like rows. One more search of each record outside indexed blocks; not timed.
