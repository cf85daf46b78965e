# Preemption

**Problem.** Two jobs whose tasks took two slots each preempted each other for ever, inside one scheduling pass. The fair-share rule assumed that a victim frees one slot.
The same assumption left a task of several slots waiting behind lower priorities. Three classes preempted, at six call sites.

| Option | Verdict |
|---|---|
| Correct the rule | Done: the holder must keep at least what the other gets. But it was the second endless pass ([fair-shares.md](fair-shares.md) has the first) |
| Limit the iterations of a pass | Any limit is too small for 10,000 free slots, or hides the next loop. Not built |
| **Never preempt what the same pass has started** | Chosen. A task then returns to the queue at most once in a pass |

One predicate now says whether a job may preempt an assignment, and victims are chosen for a whole worker. The queue needs three kinds of ordered set instead of eight.

## What tasks of several slots found in the simulation

| Failure | Fix |
|---|---|
| An admitted job failed because its only large worker was down for 10 s | Only a job that was admitted before any worker had registered can fail so |
| A lower priority's queued map preempted a reducer that was merely fetching, which took the slot back, five times a second | Only reducers that wait for maps count, and the lowest rank goes |
| Another job's queued task kept a lost map from the slots of its own reducer | The map displaces the reducer and queues. A task that has queued for 5 s moves |

12,000 seeds passed after these fixes. A check with real processes then found a job of three slots that kept reserving workers beyond its share, and lost each
reservation at once: 3,306 preempted attempts for 148 tasks. Only the job that is first in line now reserves.

## Speculative work

At 200 IOPS and without a fault, reruns for supposedly slow links preempted all 80 fetching groups, and then their retries: 356 s against a target of 165 s.
Model seconds of a shuffle with one slow outbound link, median and worst of six seeds, and of `aSlowSourcesMapsAreRerun`, whose limit is 12 s:

| Speculative maps may preempt their job's reducers | Shuffle | Test |
|---|---|---|
| Always | 11.6, 11.9 | Passes |
| Never | 12.8, 15.0 | 33.4 s: all slots wait for the slow worker |
| While reducers hold over 90% of the slots | 11.8, 12.4 | 13.4 s |
| **Up to a quarter of the slots, once in a job's life, and never on saturated disks** | 11.6, 11.8 | Passes |

Sparing a victim that is about to end was not built. By arithmetic it saves about 0.2 s of the cluster's time for each top-priority job.

## Placement rules, disabled one at a time

Model seconds of the rollup: the healthy mean of 12 seeds, and the mean and worst of 36 with a slow host and two power losses.

| Disabled | 1 block | 4 blocks | 16 blocks |
|---|---|---|---|
| Nothing | 19.7, 21.4, 22.6 | 21.3, 23.4, 28.9 | 24.7, 29.2, 32.4 |
| A lost host's splits first (deleted) | 19.7, 21.2, 21.8 | 21.3, 23.3, 28.7 | 24.7, 29.2, 32.4 |
| Preferring hosts with long queues | 19.7, 21.4, 22.5 | 21.4, 23.1, 24.6 | 24.6, 28.7, 32.2 |
| Mapping a last replica behind its slow link | 19.7, 21.4, 22.6 | 21.3, 23.4, 28.9 | 24.7, 29.2, 32.4 |
| Avoiding new workers (the model has no JIT) | 19.7, 21.3, 22.6 | 21.3, 23.4, 28.9 | 24.7, 29.1, 32.6 |

The last three have not been disabled on machines. Equal waves gain 1.4 s at 16 blocks (24.5 against 25.9, 16 seeds).

## One limit for all reruns

The limit on speculative maps did not cover reruns of lost or unreachable outputs. At 200 IOPS, 318 of those preempted 2,929 members of fetching groups.
In the model, three workers lost 3 s apart preempted 1,283 members of a job with 640 partitions. Each rerun took only one slot, but nothing limited
how many did so at once. The code also let the wait for a local slot, and a search that rotated the set of reducers, choose older groups.

| A job's repeated maps preempt its youngest group | Result in the model |
|---|---|
| Until they hold a quarter of its slots, or four | Passes `PreemptionTest` (at most 224 members). Five lost maps no longer rerun at once, although their reducers have fetched almost nothing |
| **That, or while the group has fetched for less time than a map takes** | Both pass. The Parquet and shuffle columns below stay within 0.2 s |

This replaces the separate limit on speculative maps, and the second test of disk saturation that `Preemptor` had beside `SpeculationGate`'s. It has not run on machines.

The same review found that the search for victims stopped after 32 jobs even if the quota protected all of them. With 40 small jobs of a low priority,
a top-priority job got 0 of the 360 slots that it could preempt.

## A second screening

`DiskBoundExperiment`'s workloads at a377bf8d, six seeds, one rule disabled. Each cell is the healthy mean, and the mean and worst over six kinds of fault, in model seconds.
An empty cell equals the first row.

| Disabled | 1 block | 4 blocks | 16 blocks | Parquet | Shuffle, 20 reducers | 80 reducers | With output |
|---|---|---|---|---|---|---|---|
| Nothing | 19.9, 20.8, 22.1 | 21.6, 22.7, 24.6 | 25.2, 28.2, 35.3 | 4.8, 5.3, 7.8 | 13.9, 15.4, 25.8 | 10.0, 11.4, 18.2 | 24.9, 28.6, 38.9 |
| Equal waves |  |  | 26.5, 28.8, 33.8 |  |  |  |  |
| Spreading reducers evenly | 20.1, 20.8, 21.9 | 21.7, 22.7, 24.4 | 25.2, 27.9, 34.3 | 4.8, 5.3, 7.5 | 18.8, 19.2, 25.5 |  | 24.9, 28.8, 40.4 |
| Speculative maps displace reducers |  |  |  | 4.8, 5.3, 7.3 |  | 10.0, 12.5, 26.9 | 24.9, 29.5, 46.1 |
| Using slow workers at all | 19.9, 20.7, 22.1 | 21.6, 22.8, 25.1 |  |  |  | 10.0, 11.5, 18.1 | 24.9, 29.1, 38.9 |
| Preferring hosts with long queues | 20.1, 20.8, 21.9 | 21.8, 22.9, 26.2 | 24.7, 28.2, 33.9 | 4.8, 5.3, 7.5 | 13.8, 15.5, 28.4 | 10.1, 11.4, 17.8 | 25.0, 29.0, 41.4 |
| Sending maps ahead | 20.2, 20.8, 22.0 | 21.8, 22.7, 24.4 |  | 4.9, 5.3, 7.2 | 13.3, 15.0, 23.7 | 9.8, 11.5, 17.1 | 24.8, 28.5, 38.6 |
| Preferring warm workers | 20.0, 20.8, 22.0 |  | 25.2, 28.2, 35.6 | 4.7, 5.3, 7.5 | 13.8, 15.3, 26.2 | 10.0, 11.4, 17.8 | 25.2, 28.7, 38.0 |
| Avoiding new workers | 19.9, 20.8, 22.0 |  | 25.2, 28.0, 35.3 |  |  |  |  |
| Early maps on a slow sender |  | 21.6, 22.7, 25.1 |  |  |  |  |  |
| Slow workers in a first wave |  |  |  |  |  | 10.0, 11.5, 18.1 | 24.9, 28.5, 38.9 |
| Reading a slow local disk to detect its recovery | 19.9, 20.7, 22.1 |  |  |  |  |  |  |
| A backup avoids the disk of the attempt that it races |  |  | 25.2, 28.2, 35.4 |  |  |  |  |
| Mapping a last replica behind its slow link |  |  |  |  |  |  |  |
| Waiting for a local slot |  |  |  |  |  |  |  |

These workloads have no JIT compilation, no small job and no slow resource that recovers, which is what several of the rules are for.

On 20 machines with heavy CPU steal, the healthy rollup with `String`s ran alone, twice for each row and not alternated. Seconds:

| Disabled | 1 block | 4 blocks | 16 blocks |
|---|---|---|---|
| Nothing | 21.5, 22.1 | 26.2, 25.5 | 29.6, 29.3 |
| Equal waves, spreading reducers, warm workers, and eight rules for faults or other jobs | 21.9, 21.6 | 25.2, 25.0 | 28.1, 26.5 |
| Those, the preference for long queues, and the wait for a local slot | 22.9, 22.8 | 26.3, 27.2 | 29.1, 28.0 |

| Rule | Decision |
|---|---|
| Equal waves | Deleted. The model's gain of 1.3 s did not appear on machines. Its test of 16 blocks then took 1.402 times the disk limit. [A smaller rule](last-wave.md) restored the bound of 1.4 |
| Early maps on a slow sender; reading a slow local disk to detect its recovery | Deleted, on the model's evidence alone |
| Long queues; waiting for a local slot | Kept: together 1 to 2 s on machines |
| Slow workers in a first wave | Kept. Without it, the job after a worker's recovery takes 4.2 s instead of under 2.5 s (`BackupTest`) |
| Mapping a last replica behind its slow link | Kept. Without it, that map takes four attempts instead of one (`HostTest`) |
| A backup avoids the raced disk | Kept, but still a candidate: without it `DiskBoundTest` meets its time limit, and fails only its check of the avoided hosts |
| New workers, warm workers, `TailGuard`, a user's first small job | Kept. None of these runs had the conditions that they are for |

## A third screening

Twelve seeds at 7e81d7bb. Each cell is the healthy mean, and the mean and worst under faults, in model seconds. An empty cell is within 0.05 s of the first row's means.
"Beside" is the four-block rollup beside a scan of a lower priority, with a slow host and two power losses. The last column is `FaultExperiment`'s rollup, with killed and frozen workers.
The rollups of one and four blocks, the Parquet rollup and the shuffle with 20 reducers changed by at most 0.05 s.

| Disabled | Shuffle with output | Beside | 100 workers | Decision |
|---|---|---|---|---|
| Nothing | 24.9, 28.6, 38.9 | 21.6, 24.1, 27.7 | 30.8, 34.2, 36.1 | |
| Mapping a last replica behind its slow link | | | | Deleted with its test. With three replicas it needs two lost hosts and a slow third, and it never applied to a split of many blocks |
| Avoiding new workers | 24.9, 28.7, 38.9 | | 30.8, 34.4, 35.9 | See below |
| Preferring warm workers | 25.1, 28.7, 38.0 | | 30.9, 33.8, 35.1 | No gain here, but the model has no class loading, which a job of 0.1 s pays for. It now uses the order of the job's workers instead of a set of its own |
| `TailGuard` | | 21.8, 24.5, 28.0 | | Kept: 0.4 s under T19's conditions |
| Using slow workers at all | 24.9, 29.3, 38.9 | 21.6, 24.3, 27.7 | | Kept |
| Telling running writers other hosts | 24.9, 28.7, 37.9 | 21.6, 24.3, 29.1 | | Kept |
| A backup avoids the raced disk | | | | Kept. The model's reader leaves a slow replica by itself after 0.4 s, and the rule has five lines |
| Shrinking groups when slots join | | | | Kept. These clusters do not grow |

A restarted worker was then given a third of its speed for 6 s, for its JIT compilation. With 30 seeds, the mean and worst under power losses:

| A new worker | Beside | 100 workers |
|---|---|---|
| Is used like any other | 24.4, 27.7 | 35.1, 40.4 |
| **Joins a stage only while 5 s of it are queued** | 24.0, 27.7 | 34.1, 35.7 |
| That, and its last wave only after eight tasks in each slot (deleted) | 24.0, 27.7 | 34.1, 35.6 |

Each stage also had a second queue, of the tasks without a healthy local worker, which the cluster updated whenever a host became unhealthy. Now remote reads
are allowed while the first queued task has no such worker. The deletions together moved no mean of eleven workloads by more than disabling the warm workers alone had.

The search for a reducer to displace ended with a scan of all fetching reducers, in every pass in which the map stayed blocked. It now probes the 64 youngest,
and then 64 of the job's workers in rotation, so a map that only one worker may run still reaches it.

## Small shuffles

After a loss on 60 machines, 872 reruns ran only 120 at a time on 168 slots. A group that waits for a lost source counts as fetching, so the limit protected it, although
it would fetch its 19 MB again in a fraction of a map's time. Model seconds, with 6 of 20 workers silenced at the last maps and no replicas, for four seeds:

| The limit on displacing reruns | Seconds | Preempted members |
|---|---|---|
| Always applies | 33.6, 30.6, 38.9, 39.5 | 189, 144, 175, 876 |
| **Not to a shuffle of up to 32 MiB for each slot** | 32.6, 31.0, 31.6, 31.5 | 477, 441, 490, 1,272 |

Killed workers, and either fault with replicas, gave the same times under both rules. Comparing the fetch at 1 Gbit/s with a map's duration failed `PreemptionTest`, with 668 members
against 224: the rule also applied to its full shuffle on saturated disks. This has not run on machines.

[Lending slots](slot-lending.md) has since replaced all preemption of a job's own reducers.
