# A header that starts with a number was a record

Found by a model testing the fixes of formats.

- **How it showed.** `2026,2027,site` below a title was mapped.
- **Cause.** The fix of [column-name-with-digit](bug-column-name-with-digit.md) needed a name in the first column.
- **Fix.** A name in any column, or a title of more than one line, also fails the job.
- **Test.** `AmbiguousLinesTest.numericFirstNameBelowATitleNeedsAnOption`.
- **Cost.** Such a file needs `--header-line`.
