# CSV with bars and no header was split at the commas in its values

Found by a model testing the fixes of formats.

- **How it showed.** The first field of `c1|Doe, Jo|5` was `c1|Doe`. Tabs in a `.csv` file had the same effect.
- **Cause.** If every row had a comma, only a semicolon could win over it.
- **Fix.** Bars or tabs win if they divide the rows evenly, into at least as many fields as commas divide some row, and the commas are uneven or occur only in numbers and before spaces. The first value must have no comma, and the last only one before a space and a letter. The semicolon's rule alone was rejected: it would refuse `1,2|3|4`, an ID and a list.
- **Test.** `AmbiguousLinesTest.commasInValuesAreNoDelimitersWithoutAHeader` and `listsAndCompositeKeysKeepTheCommaAsDelimiter`.
- **Cost.** A job that parses such a file at commas fails and names `--delimiter`.
- **Open.** `c1|1,50` is both a campaign with a decimal comma and a composite key with a count, and `a|b,c|d` is both three values and two composite keys. A refusal would hit ordinary CSV with such keys or with lists, so files outside the rule keep the comma. Expected to fail: `AmbiguousLinesTest.decimalCommaAfterTheLastBarNeedsAnOption`.
