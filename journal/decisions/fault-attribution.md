# Whose fault a failure is

## Problem

Five lasting faults broke P5 in release 0.4.0, on real processes. Five classes recorded which workers to avoid, each with its own timers.

| Fault | 0.4.0 | Now (one run each, on a loaded machine) |
|---|---|---|
| 4 of 16 hosts lack the mapper's program | Failed | Commits in 26 s |
| Two 96 MiB workers join two of 512 MiB | Failed | Commits in 18 s |
| 3 of 10 workers are cut off from the others | 328 s against 32 s | 50 s against 30 s |
| A rollup follows a shuffle that exceeds all disks | Suspended for over 45 minutes | Commits in 9 s |
| 428 MiB of map output on 480 MiB of disks, with spills | No reducer ended | Commits in 4 s |

## Decision

**One record.** `AvoidanceRecord` maps a `Fault` and a worker ID to a count and a period that doubles. The cluster, each job, each stage and each failed task have one.
`WorkerRanking` turns them into one order of workers, which a retry prefers and a last attempt requires. Both are outside `core/graph`, whose class cycle has lost `TriedWorkers` and `Colocation`.

**Broken hosts.** A worker is broken for a stage once it has failed twice in a row and one of those tasks has succeeded elsewhere. Its failures are then subtracted.
Until then, a task at its limit fails its job only if no untried worker is left whose latest attempt has not failed, or its failures were on workers that have succeeded since, or the trials have become too expensive.

| Option | Why not |
|---|---|
| Count failures only on hosts that have succeeded before | Hosts break in mid-job |
| Repeat a finished task on the suspect host | It would rerun committed reducers (P4) |
| Try every host | A typo in a job of one task would need a slot on 2,000 hosts. A reducer that fails after 30 minutes would take weeks |
| Try the next 32 idle hosts | Deployments break consecutive hosts. The sample is therefore every n-th host by hash, and half as large as the limit, so that the trials reach its end |

The limit is real. A job with fewer tasks than hosts fails if all 16 to 32 sampled hosts are broken. A job that reaches every host has no such limit.
The log has only the hosts of spent attempts, so a new leader learns again which are broken.

**Partitions.** Failed fetches are edges, and `ConnectedGroup` removes the worst worker until none is left. The group belongs to the job, because its only usable host may be in the smaller part.
Plain degree is the wrong order with one reducer: it would move 600 times before a zone of 600 sources is blamed. So a source counts by the share of reducers that report it, up to one half.

| Reaction, in the model where a third of 60 sources stall for 4 s at a time (660 tasks) | Attempts |
|---|---|
| Replace outputs as soon as three workers report a source | 8,169, unfinished |
| As extra work, and at any cost after 8 s; readmit a source that delivers again | 4,925, unfinished |
| The same, but at any cost only for a reducer that receives nothing | 2,220 |
| React only once a reducer has received nothing for as long as it had fetched; no readmission | Under 858, the test's limit |

The first three show what the 15% limit had hidden. The last needs neither it nor the 8 s. Its wait is capped at 60 s: uncapped, it doubled with each move, and the simulation found jobs that never ended.

**Disk space** (since replaced by [eviction](decommissioning.md)). Each job's map output is extrapolated from its finished maps, and reserved in order. Two jobs that fit only in turn now need no rerun in the model. Outputs are deleted only after
5 s of nothing but faults, because free space is reported late and workers may share a disk. Spills are not reserved: their size is unknown until the reducers run, and they can continue in storage, which needs no estimate.
Map output cannot, because workers serve it from their disks.

## Counts

| | Removed | Added |
|---|---|---|
| Mechanisms | 12: `Worker.Fault`'s expiry, `JobWorker`'s backoff, its exclusion, avoided workers, `TriedWorkers`, its outages, `Colocation`, the escalation counters, the 15% limit on faults, the refusals' quorum, the clearing of a source by heartbeats, the resumption threshold | 7: the record, the ranking, the sample, the group, the reservation, the spills' overflow, the probe of a read-only mount. Two placement rules have returned |
| Named constants in the five scheduler packages | 18, and one that is renamed for slow hosts | 2. `Fault` has 12 periods, where `Worker.Fault` had 4 and five of the removed constants were such periods |

## What the simulation found

`LastingFaults` adds broken hosts, full disks, small heaps, changing partitions and churn that never end, and spares one worker. Its first 580 seeds had 15 violations of P5, mostly under two such faults together.

| Finding | Change |
|---|---|
| The only worker that could run a task was outside the group | The group forms around the worker that such a task starts on, once for each of its failures |
| Retries preferred healthy outsiders that they could not use, and started only every 5 s | Outsiders are no alternative |
| The group kept changing, or consisted of workers that lived for seconds | Workers that were repeatedly outside, or are new, leave it first |
| One refusal after a long attempt failed the job | The limit on time applies only after enough different workers |
