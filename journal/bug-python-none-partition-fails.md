# A job without declared columns could not write the null partition

Found by a model testing the fixes of formats.

- **How it showed.** `None` failed as empty text.
- **Cause.** The fix of [empty-partition-value-unreadable](bug-empty-partition-value-unreadable.md) also covered rows of text, which have no other null.
- **Fix.** There an empty field is null again. Such rows cannot tell the two apart; `OUTPUT_COLUMNS` can.
- **Test.** `OutputColumnsTest.emptyFieldOfAnUntypedRowIsANull`.
- **Cost.** None.

**Open.** Empty text in such rows therefore reads back as null. `PythonSemanticsTest.emptyTextOfAnUntypedRowIsNoNull` is expected to fail.
