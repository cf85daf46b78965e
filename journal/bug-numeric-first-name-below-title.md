# A header that starts with a number was a record

Found by a model testing the fixes of formats.

- **How it showed.** `2026,2027,site` below a title was mapped.
- **Cause.** The fix of [column-name-with-digit](bug-column-name-with-digit.md) needed a name in the first column.
- **Fix.** A year or a month with a name in any other column, or a title of more than one line, also fails the job.
- **Test.** `AmbiguousLinesTest.numericFirstNameBelowATitleNeedsAnOption`.
- **Cost.** Such a file needs `--header-line`.
- **Open.** `0,1,site` directly below a title of one line is still a record. It has the structure of `1,5,click` below a narrow header, and refusing it [failed such files](bug-narrow-header-refused.md). Expected to fail: `AmbiguousLinesTest.indexAsFirstNameDirectlyBelowATitleNeedsAnOption`.
