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
| An early group may fill all that a lender keeps | Any unevenness would spill, which the model does not charge. A shuffle of exactly that size was 5% faster in the model, but discarded 2.0% of its work on one of the four seeds of `SaturationTest` | Two thirds of it, so that shuffle does not start early. This does not remove the cause: of 12 seeds, another one discards 2.7% without an early start, and none over 0.6% before lending. A paused host makes the disks seem idle, and the stalled writers get backups. Four other prices for such backups changed nothing |
