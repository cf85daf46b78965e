# An open file was read through a snapshot

Found by a model testing storage. The file was read to its last block boundary, and the cut record 1500000 was billed as 150000.

**Cause.** The NameNode clears the under-construction flag for every path in a snapshot (`FSDirStatAndListingOp`). The snapshot's
length follows the open file until some change records it, or `dfs.namenode.snapshot.capture.openfiles` does, and then stays cut
after the file is closed.

**Fix.** `SnapshotFiles` finds the live file by directory or inode. A file is refused if that is open at the same length. One that
has grown is refused if it ends at a block boundary, or if its modification time is not later than its access time, which closing
makes it. A deleted file is judged by its blocks and those times.

**Limit.** HDFS stores no flag in the snapshot. A length that a flush of an append left looks like that of a closed file which was
appended to later, and is read. Refusing every file that has grown would refuse the usual snapshot of an append-only log.
`HdfsStorageTest.refusesASnapshotThatEndsAtAFlushOfAnAppend` is expected to fail.

**Test.** `HdfsStorageTest.refusesASnapshotOfAFileThatWasOpen` and `readsASnapshotOfClosedFilesWhateverHappensToThemLater`.

**Cost.** One more listing for each directory of a snapshot, and a call for each moved or deleted file; not timed. A closed file
whose access time a read has updated, and which was appended to after the snapshot, is refused too.
