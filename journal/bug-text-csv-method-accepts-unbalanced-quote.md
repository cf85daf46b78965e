# An unbalanced quote does not fail a job that calls only `Text.splitCsv` (open)

Found by a model restoring [weaker tests](weaker-tests.md).

- **How it showed.** In a log, `ignored,"first` above `middle,1` gives two records to a job that skips the first line and calls `Text.splitCsv` on the second. 0.3.0 gives the same rows. A test of 0.2.0 required a refusal.
- **Cause.** A `Text` knows no file, so only `Line.getCsvField` can fail for a file that is not read as CSV. The reader refuses a complete record of several lines for every job, and these files have none: their quote never closes, or never opens.
  Lines are therefore their only valid reading, unless the file is truncated CSV.
- **Why it stays.** Refusing every such file contradicts `JobFailuresTest.fileThatIsNotReadAsCsvMayHaveUnbalancedQuotes`, and stops ordinary logs. Refusing by the calls in a job's code is what [one dialect for each file](text-contract.md) removed,
  and stops a job that splits one field of a log as CSV. Neither was built again. `--input-format csv` makes an unclosed quote a bad record.
- **Test.** `JobFailuresTest.unbalancedQuoteFailsAJobThatCallsOnlyTextMethods` is expected to fail.
- **Cost.** None.
