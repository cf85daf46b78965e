# The log behind `LogStore`

**Problem.** The log's reader and writer called the file system, and [fenced by renaming](log-fencing.md) a generation's directory. An object store has no rename. Without it, a paused leader can write a
deleted index again after a compaction, and confirm a record that nobody reads.

| Option | Verdict |
|---|---|
| One log on `ObjectStore`, fenced by a floor everywhere | Changes the layout of released state directories, and an earlier release would not see the floor |
| An interface of records: append, replay, compact | Each store would repeat the framing, the retries, the seals and the takeover, and the simulation would cover only one copy |
| An interface of batches by position, with opaque content | Chosen. The coordinator keeps the protocol, and a store has the names, the fencing and the deletion |

The storage module does not depend on the messages, so a position is a `BatchId` there. The rule for [plain copies](../../docs/reference/log.md#inline-files) is split: the store says which batches have lost their
content, and the reader, which knows the versions, decides whether that matters.

Two storage calls differ from before. The sync of the log's directory before a takeover is now part of the fence, and is retried with it. A batch of a pending generation no longer opens the current
generation's first batch afterwards: nobody reads it before the seal, which still makes that check. No time was measured.

## The log on S3

`ObjectLogStore` uses only put-if-absent, listing and deletion. The *floor* is the highest key below `floors/`, and names the oldest generation that is complete.

| Safeguard | Method | Without it |
|---|---|---|
| The floor is raised before anything below it is deleted | `deleteObsoleteGenerations` | A reader could not tell a deleted batch from a lost one |
| A fence has a marker, written first, and is never deleted | `publishFence` | The paused predecessor writes the deleted index again, and confirms it. Found by seed 0 |
| A candidate checks the floor after its fence | `isSuperseded` | A stale candidate fences a deleted index, and leads. Seed 47 |
| A reader checks the floor at a seal | `followSeal` | It takes a stale candidate's fence for the real batch, and goes on in a generation above the floor without those records. Seed 928 |
| A reader checks the floor at the end of a replay | `requireGeneration` | It takes a deleted batch for the end of the log. Seed 1 |

Every batch has its leader's nonce, so a writer that gets 412 reads the batch to learn whether an earlier try of its own succeeded. The deletion lists the batches and then the markers: a listing is no snapshot, but a
marker precedes its batch. For the same reason floors have fixed-width names. An ascending listing that misses a deleted floor must still reach its successor. Directory buckets list in no order, and are refused.

`ObjectLogFencingTest` runs the real reader and writer of four coordinators, one storage step at a time. Nodes pause across compactions, requests and replies are lost, writes and deletions take effect again at any later time,
and listings interleave with other steps. All confirmed and replayed sequences must be prefixes of one history. It also removes each safeguard, and demands a violation. The real store passed 100,000 seeds of 1,500 steps, and each build runs 1,000.
It is a seeded search, not an exhaustive one. `S3ClusterIT` pauses a leader, kills its successor and then kills SeaweedFS, under one job.

| Choice | Reason |
|---|---|
| The takeover timeout stays 3 s, not the 10 s first proposed | A late PUT is duplicated after about 100 ms, so a delay of 2 s does not silence the leader |
| A reader lists the generation after eight batches in a row | It needs two GETs for a batch that took the leader one PUT, so it would never catch up with a busy leader. Found by reading, not measured |
| A standby lists the floors at each poll, about $3 a day on AWS by its list price | A key for each retired generation would need only a GET, but could never be deleted |
| A new log first probes `If-None-Match` | On a server that ignores it, two leaders would both be confirmed |
