# The snapshot of a closed file can be refused

Found by a model testing the fixes of storage. The file was read an hour after it was written, and appended to after the snapshot.
This bug is open.

**Cause.** The fix of [snapshot-of-open-file-is-accepted](bug-snapshot-of-open-file-is-accepted.md) needs a modification time
after the access time as evidence of a close, and a read removes it. A file that was open, flushed and read has the same times and
lengths.

**Fix.** None. Accepting it would also accept that open file, whose last record may be cut, and a wrong total is worse than a
refusal. A copy of the snapshot can be read.

**Test.** `HdfsStorageTest.readsASnapshotOfAClosedFileThatWasReadAndLaterAppendedTo` is expected to fail.

**Cost.** Release 0.3.0 read this snapshot.
