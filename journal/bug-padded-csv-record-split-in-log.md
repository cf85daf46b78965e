# A padded CSV record was split in a log

Found by a model testing formats.

- **How it showed.** After 5,000 plain lines, `view, "first`, `click,5` and `last"` were three records.
- **Cause.** The search for such records skipped every quote after a space, to accept quotations in prose.
- **Fix.** A padded record now fails the job if it has a number as a value, or a line that starts like `click,5`. What remains, such as `view, "first` and `last"` in a file that is not CSV, has the form of `He said, "one` and `and two."`, which a word count must read (`MultiLineCsvTest.quotationsInProseAreNotCsv`). No rule on the bytes separates the two.
- **Test.** `AmbiguousLinesTest.laterPaddedCsvRecordOfSeveralLinesNeedsAnOption`. `laterCsvRecordThatResemblesProseNeedsAnOption` shows the remainder, and is expected to fail.
- **Cost.** More prose and source code may need `--input-format text`.
