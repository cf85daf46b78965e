# Reducers lend their slots to maps

**Problem.** On 60 machines, reducers fetched only once the maps had freed their slots: 360 slot-seconds of fetching against 190 of computing, all of it after the disks had finished.
After a late loss, reruns preempted up to 2,253 reducers, which then fetched everything again ([where-the-time-goes.md](../experiments/where-the-time-goes.md)).
Both have one cause: a reducer that only waits took a whole slot.

| Option | Verdict |
|---|---|
| Heavy partitions take a tenth of the maps' slots ([reducer-start.md](reducer-start.md)) | Helps only those partitions, slows disk-bound maps, and needs more rules against preemption. Not built |
| A waiting reducer holds no slot, for any job | All reducers need their slots at the same moment, when other jobs' long maps hold them. Not built |
| The coordinator names the lender in the map's message | Its view of a fetch is a heartbeat old, and a new leader would need the pairs. Not built |
| **A queued map borrows the slot of any fetching reducer of its job** | Chosen. The worker and the coordinator apply the same rule. The job's share of the cluster does not change, so no other job is affected |

An early start needs no second mechanism: the reducer takes the slot that a map was about to get, and the map borrows it.

## Memory

The worker asks the reducer's thread for the slot, and starts the map only on its answer. The reducer first reserves half of its record buffers, spilling if necessary, and that is the map's whole budget:
230 of 614 MiB by default. It does not begin to reduce while the slot is lent, so one slot never runs two pieces of user code. If it has begun already, it refuses, and the coordinator moves the map.

With an unshared executor the map needs a second JVM, which is cold, and the reducer's JVM keeps its static state as an idle one does. That is worth a rerun, but not an early start.

## Deleted

Preemption of a job's own reducers with its three limits, the limit of 90% on waiting reducers, the search for a map that is queued behind reducers,
and remote reads to spare older reducers.

## The model

20 hosts of four slots, four seeds, mean seconds. The model does not charge for spills, and its early fetches find map output in the page cache.

| Workload | Before | With lending |
|---|---|---|
| Skewed rollup, 1,600 x 660 tasks | 20.9 | 20.2 |
| The same, 30% killed at the last maps | 21.6, with 82 preempted | 21.3 |
| The same, without replicas | 28.6, with 425 preempted | 28.0 |
| Rollups of 4 and 16 blocks a split | 21.3, 24.5 | 21.2, 24.7 |
| Full shuffle on saturated disks | 28.8 | 26.8 |
| The same, 30% killed after the maps | 47.6 | 41.4 |

## Wrong guesses

| Guess | What happened | Change |
|---|---|---|
| A lender's slot is as good as a free one for backups | A pause of 2 s reran maps, and a slow source's maps reran while another job waited | It counts only while no other job waits, and not against a silent worker |
| Reducers can start as early as their fetch needs | With a large shuffle they started after the first map, when no worker's speed was known, and heavy partitions went to slow workers | A quarter of the maps must have ended. A full shuffle took 8.4, 7.8 and 7.5 s with a half, a quarter and an eighth, against 9.9 s |
| Fetch times stay comparable | Early reducers fetch mostly while they wait, which is not timed, so every backup's fetch seemed slow and was raced again | The time is scaled by the timed part. That did not suffice, so a backup's fetch is not compared with its peers' |
| An early group may fill all that a lender keeps | Any unevenness would spill, which the model does not charge. A shuffle of exactly that size was 5% faster in the model, but discarded 2.0% of its work on one of the four seeds of `SaturationTest` | Two thirds of it, so that shuffle does not start early. This does not remove the cause: of 12 seeds, another one discards 2.7% without an early start, and none over 0.6% before lending. A paused host makes the disks seem idle, and the stalled writers get backups. Four other prices for such backups changed nothing. At fcb8a381, [none of 40 runs](../experiments/weaker-tests.md) discards over 0.55% |

## On machines

On 60 machines the healthy rollup took 1.27 and 1.30 times the disk limit, against 1.32 and 1.36, and no run preempted a reducer ([the series](../experiments/where-the-time-goes.md)). Other changes ran with it.
In the best run, the last map ended at 18.8 s, half of the partitions at 19.6 s, the heaviest at 21.2 s, and the commit at 21.6 s.

With unshared executors, four local workers and one killed at the last map, the job took 6.7, 9.3 and 7.2 s against 6.3, 7.8 and 6.8 s before. The machine was overloaded and the builds differ in more than this,
but a cold second JVM probably costs more than fetching a small shuffle again.

| In those runs | Tried | Result |
|---|---|---|
| The last 1% of the maps take 0.9 s, and their backups 0.1 to 0.3 s | Backups of maps ignore the load of fetching reducers | No gain in the model, and three cases of `SaturationTest` failed. Not kept |
| | That, and each of the last 1% counts as slow | No change in the model, which does not reproduce this tail. Not kept |
| After a failover, three groups of small partitions were cut as if slots had joined | Groups are compared by weight, and adopted ones stay | Kept |
| One of their parts then fetched for 8 s without a backup | In a stage's tail, a slow source no longer excuses a fetch | Kept, but the cause is inferred, and no test reproduces it |
| The commit takes 0.3 to 0.4 s, of which the renames take 0.2 to 0.3 s | Moving winners early was not built | It would gain about 1%, and a round's directory would hold files before all winners are final |

## Counts

By the method of [fault-attribution.md](fault-attribution.md#counts) and the review before it:

| | 0.4.0 | Now |
|---|---|---|
| Detectors | 12 | 11: `FetchQueues` is gone |
| Reactions | 9 | 9: the reducers' choice of a replica has replaced the switches, and `ConnectedGroup` has replaced `Colocation` |
| Named numeric constants in the five scheduler packages | 154 | 148 |

Lending removed four constants and added one. Its early start also has five factors without names. It removed four mechanisms and added two, at about 400 more lines, half of them in the worker and the executor.
