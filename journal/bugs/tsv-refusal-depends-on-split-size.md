# A refusal of TSV depended on the split size

Found by a model testing the fixes of formats.

- **How it showed.** A log with one line without a tab, and a quotation across two rows, was refused only in one split.
- **Cause.** A chunk that starts as TSV is not searched for CSV records, and such quotations had begun to count.
- **Fix.** A line of TSV disproves them as a stray quote does, whichever chunk holds it. Lines that are all TSV or JSON are never a CSV record.
- **Test.** `AmbiguousLinesTest.speechInANovelIsLines`.
- **Cost.** None. A CSV record without tabs among lines of TSV is still refused only if its chunk does not start as TSV, since [parts that are TSV](../../docs/reference/text.md#csv) are not searched.

A model testing this fix found that it first missed a quote without a space before it, as the case tsv-refusal-still-depends-on-split-size.

[The rule for text](../decisions/rule-text-readings.md) replaced this fix: lines with two readings now need an option. `LineBreakCheckTest` tests that.
