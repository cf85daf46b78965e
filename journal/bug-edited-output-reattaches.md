# An edit that kept length and modification time was not noticed (partly open)

Found by a model testing the commit path. A byte of a part was changed and its time was reset. The repeated ID exited with 0.

**Cause.** Only metadata was compared.

**Fix.** `OutputComparator` also reads an output of up to 1 GiB, and compares the report's checksums. **Test:** `OutputComparatorTest#detectsAnEditThatKeepsTheMetadata`.

**Open.** A larger output is still compared by metadata, as is one that the coordinator may not read or whose report was trimmed. Only reading can reveal the edit: HDFS has no change time that a user cannot set.
The coordinator would read terabytes while it holds one of its few listing slots, and the client need not have access to the storage. `millrace verify` reads any size.
The expected failure is `detectsAnEditThatKeepsTheMetadataOfALargeOutput`.

**Cost.** A reattachment reads up to 1 GiB, and on HDFS needs the DataNodes. Not timed.
