# A novel was refused as CSV

Found by a model testing the fixes of formats.

- **How it showed.** A word count failed at a speech with `,)`.
- **Cause.** The fix of [padded-csv-record-split-in-log](bug-padded-csv-record-split-in-log.md) took any comma without a space for evidence.
- **Fix.** Only a line that starts like `click,5` is.
- **Test.** `AmbiguousLinesTest.speechInANovelIsLines`.
- **Cost.** None.
