# A quoted line break split a record of TSV without a header

Found by a model testing formats.

- **How it showed.** Both parts of the record were mapped.
- **Cause.** Nothing looked for quotes in such a file.
- **Fix.** `LineChunker` fails a Java or Python job at lines that form a quoted record as wide as the next one, if their first or last line is narrower. It compares with the next record because a later split does not read the file's head. If both end lines are whole rows, the bytes equal those of a word count's output with the keys `"a` and `b"`, which must read back as lines, so no reader can refuse that remainder.
- **Test.** `AmbiguousLinesTest.quotedLineBreakInTsvWithoutAHeaderNeedsAnOption`. `quotedTsvFieldWhoseLinesAreWholeRowsNeedsAnOption` shows the remainder, and is expected to fail.
- **Cost.** One more pass over all headerless lines, to search for a quote; not timed. `--quoting none` omits it. Of 4,000 installed files, about 40 Vim scripts, whose comments start with a quote, now need that option.
