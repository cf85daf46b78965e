# The header below a title was a record in a table of one column

Found by a model testing the fixes of formats.

- **How it showed.** With `--header`, the lines `Report`, an empty one, `cost`, `1` and `2` gave three records. A typed job did the same if the title was the column's name in other case.
- **Cause.** A title was recognized only by being narrower than the header.
- **Fix.** The job fails and names `--header-line` if a text after an empty line or a comment has only numbers below it, or is the first line in another spelling.
- **Test.** `AmbiguousLinesTest.titleAboveOneColumnNeedsAnOption` and `singleColumnWithoutATitleIsRead`.
- **Cost.** Such a file needs `--header-line`. Only the first rows are examined.
- **Open.** Two forms remain, for a job that maps lines and reads no name. `Report`, empty, `city`, `Paris` has the structure of `city`, empty, `Bern`, `Paris`: a column whose first value is null. `Report`, `cost`, `1` has that of `cost`, `NA`, `1`. Only the meaning of the words differs, so a refusal would hit those ordinary files. Expected to fail: `AmbiguousLinesTest.titleAboveOneTextColumnNeedsAnOption`.

**Failed attempt.** The first version refused Millrace's own TSV of one column if a value resembled the name, which `RoundTripTest` showed. A first line with
exactly the name that a typed job requests is therefore the header.
