# A complete plain copy of an HDFS state directory of 0.3.0 is refused (open)

Found by a model testing the commit path. A copy without `-px` of an idle or stopped cluster was refused, although it lacked no record. 0.3.0 starts from it.

**Cause.** Replay accepts a batch without content only if it has [the marker `empty`](bug-plain-copy-revives-revoked-token.md), which 0.3.0 did not write.

**Why it is open.** In such a copy, a heartbeat and a batch that revoked a token are both an empty directory. The position does not tell them apart either: 0.3.0 writes the records
that arrive during a compaction inline, directly after the snapshot. Accepting the copy would silently revive tokens and lose jobs again.

**Workaround.** Copy the original with `-px`. Otherwise delete the batch that the message names and the later ones of its generation, and check `millrace token list`.

**Test.** `LogTest#readsACopyThatDroppedAnEmptyBatchWithoutAMarker` is expected to fail.
