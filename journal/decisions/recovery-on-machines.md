# Recovery on machines

[Shuffle replicas](shuffle-replicas.md) first ran on 60 machines with HDFS: 161 GB, 5,040 maps, 2,000 reducers, 24.6 s without a fault.
With half of the workers killed at 17.2 s the job took 39.1 s, and with 30% stopped it took 34.2 s. The changes below have not yet run on those machines.

## One worker downloaded every replica

About 45 partition groups had all their data by 24 s. The other 72 got their last file at 33.5 s, most within 0.2 s of each other. One machine, with 40% of steal time,
wrote about 3 GB until that moment and sent almost nothing.

The inferred cause: a reducer found every source late except one, and hedged all replicas in storage there. That worker queued all the downloads, and kept them after the request was aborted.
Every other reducer that hedged one file there waited behind them, and could not leave, because an announced wait for storage is not lateness.

- Lateness no longer chooses the reader of a replica once over three quarters of the sources are late. `FetchPlanTest` has the case. It was not reproduced with processes.
- A request starts at most 16 downloads ahead.

Survivors still download on demand. In that run, the groups that were not blocked finished fetching about a second after the last rerun, which bounds the gain of downloading earlier.

## New workers had no replicas

The first guess was that 872 maps had run again although storage had them. It did not: of the 18 stopped workers, the 11 that had just been restarted lost all of their 73 to 81 maps,
and the 7 others lost 4 to 8. A new daemon needs about 10 s of CPU in its first job: 5 s for merges, 4 s for C2 and 1 s to load the HDFS client. It competes with the tasks for that.
Merges then queued, and because they counted toward the limit of concurrent writes, no upload started.

- Merges no longer count toward that limit.
- A worker refuses a merge if one is already waiting, and the outputs are uploaded singly.
- The daemon has the executors' compiler directives for the merge path. Alone, in one run on four cores, they cut its CPU time from 11.5 and 13.2 s to 9.9 s.
- A job with 256 maps or more loads the storage client when it is defined.

One new worker with four slots, encryption and local HDFS, on a loaded machine. The table has the seconds from submission to the first replica, in each run.

| Cores | Before | With refused merges and the directives |
|---|---|---|
| 2 | 10, 17 | 9, 10 |
| 1 | 17, over 30, over 30 | 16, 17, 21 |

With all four changes, two runs on two cores took 6 s each. They were not alternated with the older build.
So the worst case is gone, but a new worker's first replicas are still late. `renice` of the executors changed nothing, probably because each has its own session and scheduler autogroup.
Running the merge path once while a new worker is idle has not been tried.

## A silent worker's tasks waited for 3 s

Backups were refused while waiting reducers held the slots, until the silence had lasted 3 s. That protects what reducers have fetched, but a small shuffle is fetched again in a fraction of that.
The silence now has to last only as long as one worker needs for its share of the shuffle at 100 MB/s, and the disks' load is then ignored too.

The model, 20 hosts, a rollup of 21 s, losses at 50 to 99% of the maps, DataNodes up. The table has the seconds that a silent loss costs more than a kill, in the worst of ten seeds.

| Workers lost | Before | After |
|---|---|---|
| 10% | 1.3 | 1.0 |
| 30% | 2.1 | 1.8 |
| 50% | 3.2 | 2.9 |
| Mean of all 30 | 1.3 | 0.8 |

The rest is in the reduce stage. Probably each later partition group pays 0.4 s to find the silent sources again, which a hint in the location list would save.
Reruns still preempt waiting reducers.
