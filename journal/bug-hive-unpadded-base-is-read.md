# A Hive ACID table with only unpadded bases of loaded files is read (open)

Found by a model that fixed [plain-directory-refused-as-table](bug-plain-directory-refused-as-table.md). With
`base_1000000/events.csv` and `base_1000001/events.csv`, the superseded rows are counted too.

**Cause.** `LOAD DATA` can keep the names of files, and a write ID from 1,000,000 has no padding. No name then shows a table.

**Why it is open.** Only the metastore tells that tree from ordinary directories with the same names. Refusing by the directory's name
was tried, and refused ordinary input. Files that Hive or [Impala](bug-impala-acid-table-is-read.md) named are recognized.

**Test.** `TableFormatsTest.refusesUnpaddedHiveBasesWhoseFilesKeptTheirNames`, an expected failure.
