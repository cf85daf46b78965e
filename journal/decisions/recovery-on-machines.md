# Recovery on machines

[Shuffle replicas](shuffle-replicas.md) first ran on 60 machines with HDFS: 161 GB, 5,040 maps, 2,000 reducers, 24.6 s without a fault.
With half of the workers killed at 17.2 s the job took 39.1 s, and with 30% stopped it took 34.2 s.

## One worker downloaded every replica

About 45 partition groups had all their data by 24 s. The other 72 got their last file at 33.5 s, most within 0.2 s of each other. One machine, with 40% of steal time,
wrote about 3 GB until that moment and sent almost nothing.

The inferred cause: a reducer found every source late except one, and hedged all replicas in storage there. That worker queued all the downloads, and kept them after the request was aborted.
Every other reducer that hedged one file there waited behind them, and could not leave, because an announced wait for storage is not lateness.

- Lateness no longer chooses the reader of a replica once over three quarters of the sources are late. `FetchPlanTest` has the case. It was not reproduced with processes.
- A request starts at most 16 downloads ahead.

Survivors at first downloaded on demand. In that run, the groups that were not blocked finished fetching about a second after the last rerun, which bounds the gain of downloading earlier.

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
The cause was [elsewhere](#a-new-daemon-waited-for-its-own-jars).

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

The rest is in the reduce stage. Probably each later partition group pays 0.4 s to find the silent sources again, which the next change saves.

## A new daemon waited for its own jars

On machines, new workers still had no replica until the maps ended. The guess of too little CPU was wrong. Each page of a jar that was not cached waited behind the maps' reads, and the merge and the HDFS client load about 2,000 classes.

One new worker with four slots and encryption. Its JDK, jars and input are on a disk of 150 MiB/s and evicted, and a second reader with requests of 32 MiB stands for remote maps. Three alternating runs, watched for 14 s.

| Build | Seconds to the first replica | CPU at the start | Private memory when idle |
|---|---|---|---|
| Before | None in 14 s | 1.4 s | 45 MiB |
| Two synthetic merges and calls to a private HDFS port at the start | None in 14 s, although merges now finish | 5.4 to 5.7 s | 100 MiB |
| The same, with the Hadoop, protobuf and Millrace jars mapped | 3, 4, 5 | 5.6 to 6.2 s | 102 MiB, and 55 MiB more of shared pages |

Without the second reader, one run each took 7 s before and 2 s after. Only a real NameNode's replies load the last 200 classes, which is why the jars are mapped. A list of class names would go stale, and putting them into the
start-up cache would cost every local cluster. Mapped pages also survive `drop_caches`, which the benchmark uses; under real memory pressure the kernel may still reclaim them. Workers on loopback do none of this.
With Kerberos the HDFS calls are skipped, because a process logs in only once. The S3 client is still loaded by the first job.

The first version warmed up only while the worker had no job. On 60 machines it helped the workers that had started empty, whose merges took at most 4.6 s in all. Restarted workers had recovered the previous job's files, skipped it, and took 14 to 30 s.
The warm-up is now unconditional.

## Silent sources and prefetching

- The location list says which sources are silent, so a later partition group does not spend 0.4 s on each.
- When a worker is lost or silent, the coordinator tells each replica's reader, found by the reducers' hash, to download it. It does not while a disk is evicting files.
- Downloads use the reader that races slow DataNodes. Each transfer has its own timeout, and a reducer hedges a source that has waited 1.5 s for storage.

These were not measured separately. With the warm-up and with maps in the reducers' slots, a silent loss of 30% fell from 1.51x to 1.12x the loss limit on 60 machines, in one run each.

## After a failover, one reducer read everything from storage

One group took 7.9 s to fetch, and three that started with it 0.7 s. Meanwhile the idle cluster sent 330 MB/s and wrote as much, which fits downloads of most replicas.
The inferred cause: a new leader lists the logged replicas before any worker, and the group saw only that prefix. It asked the few listed workers for every replica, and never reconsidered a request that was making progress.
A request for storage is now abandoned once workers are listed for its files. `FetchPlanTest` has the case. It was not reproduced with processes.

## A group and its backup wrote everything twice

In a full shuffle on 60 machines, backups took 4.3% of the slot time. About 17 groups of nine partitions were backed up while they fetched. Both copies of each then reduced all nine, nearly in step, for a minute.
A backup of a waiting partition is now withdrawn once the original, no longer slow, reduces ahead of it, so the two groups divide their partitions. In the model's reproduction, discarded work fell from 74 to 14 s, and the job from 44.7 to 40.4 s.
On six emulated hosts with disks of 20 MiB/s, that shuffle had shown no backup even before: 22.1, 22.8 and 22.1 s against a limit of 19.8 s, after a first run of 31.5 s.

## Runs with real processes

Six workers with encryption, two coordinators, 300 maps. Two workers leave when 85% of the maps have ended. Each cell is one run, and has the finished maps that ran again. All totals equal the generator's.

| Fault | HDFS | An Iceberg table on S3 | Isolated users, `file:` |
|---|---|---|---|
| Killed | 0 | 4 | 7 |
| Stopped | 10 | 7 | |
| Killed with the leader | 3 | 6 | |
| SIGTERM with 2 s of notice, a full shuffle without earlier replicas | 0 | 0 | 0 |
| `drain --within 10s` | 0 | | |
| One zone of three killed, a full shuffle | 3 | | |
| Disks of 14 MiB for 92 MB of shuffle | 0 | 0, and one failed attempt | 0 |
