# Shuffle files, replicas and hedged fetches

**Problem.** On 60 machines, 0.4.0 reran 733 maps after losing 30% of its workers at the last maps, and 1,388 after losing half. Each output had one copy on a random
peer, so a loss of the share p destroyed p squared of them. Copies were not merged, a reducer waited up to 1 s for their merge, and that wait was charged to a link.
Six code paths moved a location on the coordinator's verdict. The rollup's outputs are 28 MB a machine, so storage can hold them all.

## Decisions

| Question | Options | Chosen |
|---|---|---|
| What is replicated | Each output; a concatenation of a second's outputs, merged again after a loss; the merged file | The merged file: fewest objects in storage, and a replica serves as fast as its original |
| When a batch closes | At 8 MiB, as before; by age; both, in two levels | After 0.75 s. By arithmetic, 90 maps a worker then give about 20 files, and 8 MiB gave 3 and 14 single outputs. A second level [cost more than it saved](merged-map-outputs.md) |
| A reducer that holds part of a merged file | Drop the held members from the merged segment, which fails for folded files; rerun the others; prevent it | Prevent it: members are listed only as their merged file, and merging stops for the last 5% of the maps. Races remain. The reducer then fetches singly, or starts again |
| Who reads storage | Every reducer, by ranges; a worker that the coordinator names; a worker that reducers find by hashing | Hashing. Ranges were not built or timed: 30% of 20,000 files for 2,000 reducers are 12 million requests, against 6,000. Hashing needs no verdict, so it also covers a silent or slow worker |
| After a failover | List the directory and read the headers; log each replica | The log. A loss is not logged, because the next read finds it again |
| Request rate | A limit on writes in flight; a rate | 500 files a second. Silent workers would hold the slots of the first. At the limit, batches grow |

A file's fingerprint is the sum of its maps' terms, so the coordinator refuses a stale replica by comparing one number. Segments verify themselves as before, and each
reducer's fingerprint is still checked against the winners. Each upload has a name of its own, and counts only once it is finished.

## What went wrong on the way

- The simulation found a livelock at its ninth seed. A map with a better single file gave up its merged file, its sibling took that file again, and each round queued
  one more request. A merged file is now given up only if all of its maps have something better.
- Outputs that are not merged first waited for a batch too, which only widened the window of loss. They now wait only in a job's first 0.75 s, so a short job writes no replica.
- Taking peers strictly in turn paired the same two workers in every wave, and a slow link was then found only in the shuffle (model).
- Shifted random draws exposed two tests that had passed by their seed: output went to a disk whose slowness had just expired, and the tail guard started late. Both rules were fixed.

## Mechanisms

| | Before | After |
|---|---|---|
| Detectors | 12 | 11: `FetchQueues` is gone. `TransferLedger` and `SilencePolicy` now also trigger hedges |
| Reactions | 9 | 8: `Colocation` is gone, and hedging replaces the six switches to copies. Reducers now follow a straggler on their worker, not a long queue |
| Named numbers in `cluster`, `graph`, `recovery`, `scheduling` and `shuffle` | 152 | 143. This change alone adds 7, partly because the merge policy moved there |
| The same in the shuffle's client, server and catalog | 34 | 29 |

## Measurements

`bench/timeline/lose_workers.py`: 8 workers of 2 slots on one machine with a load average of 50 to 90, `file:` storage, 400 maps of 0.3 s and 200 reducers. Half of the workers are lost when 96% of the maps have
finished. Each row is one run, and all totals equal the generator's. Counts mean more than the times.

| Build | Fault | Finished maps run again | Reducers preempted | Job, s |
|---|---|---|---|---|
| This | Killed | 0 | 26 | 11.5 |
| 0d12ef7c | Killed | 188 | 13 | 18.9 |
| This | Silent | 0 | 52 | 12.2 |
| 0d12ef7c | Silent | 115 | 52 | 30.7 |

The older build's rule finds maps this short not worth a copy, so the comparison overstates the gain for longer maps. The builds also differ in other changes.
The loss came just after the last merges had been started, which is the best moment; at another, up to a second of outputs runs again.

With output on HDFS, 6 workers and the kill at 90% of the maps, 3 finished maps ran again. An upload took 46 ms on average, and a merge 2 ms. That run checked only the number of rows.

## Not done

- Replicas on HDFS have the default replication, which writes about 3% of the rollup's input.
- An upload is synced on three saturated disks, which takes about 0.35 s. It needs to outlive only its worker, so skipping the sync would shorten the window of loss.
