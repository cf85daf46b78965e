# Renames of unrelated files made a recursive glob fail

Found by a model testing the fixes of storage. `logs/**/06-*.tsv` was refused while collectors renamed `07-N.tsv.open` to `07-N.tsv`
beside 50,000 unchanging matches. No release had this bug.

**Cause.** `**` matches every name, so each one that vanished between `readdir` and `stat` counted as a renamed directory.

**Fix.** For `**`, a vanished name with a dot does not count. The listing is still repeated because the directory has changed, so a
renamed directory with a dot is missed only if it [escapes all four listings](bug-rename-during-listing.md). Java does not expose
the entry type that `readdir` returns, so constant renames of files without a dot still refuse such a glob.

**Test.** `InputListerTest.aRecursiveGlobLetsUnrelatedFilesVanish`, and the expected failure
`aRecursiveGlobLetsUnrelatedFilesWithoutASuffixVanish`.

**Cost.** That weaker check of directories with a dot.
