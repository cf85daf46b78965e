# The bill on S3

**Problem.** The harder target is de-duplication and the rollup from an Iceberg table with deletes into another, at half of the time and CPU of Spark with Comet, also while workers are reclaimed. It had never been measured.

**Result.** It is missed: on an idle machine Millrace needs 0.84x to 0.91x of Comet's CPU time, and 0.87x to 1.01x of its wall time. S3's client is a small part of that, so the rest must come from the record path, and from a new worker's start.

## Method

`bench/s3/compare.py`. Spark 4.1.4 wrote 100 million events as 24 files of 143 MB, and deleted 1% of them with position deletes. Each engine is a new cluster on 4 cores that has run one unrelated job on S3, and appends to an empty table in Iceberg's reference REST catalog.
Spark runs standalone, with encrypted connections. Comet 1.3.0 compresses its shuffle, and Millrace does so only while a link or disk is the limit. With one worker, Spark encrypts no shuffle, whereas Millrace does. The workers' disks were tmpfs.
SeaweedFS and the TLS proxy shared 20 other cores with builds, at a load of 35 to 160, so equal runs differ by 20%. Every output had the digest that DuckDB computed from pyiceberg's scan.
Millrace's time is that of `millrace run` with a jar, of which 0.5 s is the client's start. CPU time includes the 2 s after the job.

Tuning Spark, on a third of the table with the delays, one run each:

| Settings | Seconds | CPU s |
|---|---|---|
| Comet's native scan | 26.3 | 90.0 |
| And `skipPartial` | 22.2 | 74.0 |
| **And batches of 32,768 rows** | 20.4 | 69.2 |
| `skipPartial`, and 64 partitions instead of 16 | 23.2 | 81.0 |
| `skipPartial`, adaptive execution and speculation | 21.7 | 67.9 |
| `skipPartial`, and Iceberg's Java scan | 30.0 | 93.6 |

## Results

One worker of four slots, just before ec9636c8. The delays are 30 ms on each request, 2 s on 1%, and 1% throttled.

| | Millrace: seconds | CPU s | Spark: seconds | CPU s | Ratios of the medians |
|---|---|---|---|---|---|
| With delays | 59.9, 59.2, 46.3 | 194, 187, 158 | 51.0, 52.4, 55.2 | 174, 174, 183 | 1.13, 1.07 |
| Without | 47.9, 53.9, 44.8 | 175, 179, 163 | 43.1, 45.6, 46.8 | 154, 170, 169 | 1.05, 1.04 |

Millrace's processes peaked at 4.0 to 4.3 GiB, and Spark's at 7.5 to 7.9. Millrace sent 326 to 343 requests for each stored GB, and Spark 84: it reads ranges of 8 MiB, writes and reads 1 GB of stage results, and appends about 150 batches to its log.

Of 182 CPU s in one profile, the tasks' threads took 141, compilers 14, S3's client with TLS 8, and the collector 5. Applying the deletes took 0.3. The coordinator took 6, half of it to compile.

Four workers with one core each, of which one is replaced at each quarter of the engine's healthy time, so that the loss limit is that time. The notice is a tenth of it. One run each, just before 86abd377:

| | Millrace: seconds | CPU s | Reruns | Spark: seconds | CPU s |
|---|---|---|---|---|---|
| Healthy | 55.3 | 200 | 0 | 61.8 | 215 |
| Killed | 98.7 | 375 | 24 | 117.1 | 432 |
| With notice | 91.0 | 312 | 4 | 119.8 | 409 |

Before the changes below, six workers of two cores, of which two were replaced each time, took 27.0 s when healthy, 52.1 s when killed, and 43.4 s with notice.
Such short jobs mostly measure a new worker's start. On one core, its first request to S3 took 5 to 16 s, beside its task and the compilers, and one download of 612 bytes ran into the timeout of 10 s.

## On an idle machine

6f150abf on an AMD EPYC VM of 32 cores, with new data (4,100 was added to each field's number in the generator's hash):
`taskset -c 16-31 bench/s3/compare.py DIRECTORY --server-cores 0-15 --scratch /dev/shm/t28 --workers 4 --runs 1`, with and without `--delays`, alternating three times. Every output had DuckDB's digest.

| | Millrace: seconds | CPU s | Spark: seconds | CPU s | Ratios of the medians |
|---|---|---|---|---|---|
| With delays | 16.4, 17.2, 18.0 | 179, 186, 201 | 19.7, 20.1, 17.2 | 241, 222, 213 | 0.87, 0.84 |
| Without | 16.8, 17.1, 13.9 | 201, 206, 173 | 16.6, 17.4, 16.4 | 221, 227, 222 | 1.01, 0.91 |

Millrace's ranges with and without delays overlap. Its first stage took 9.5 to 11.7 s and shuffled 6.8 GB, stored as 6.5, and its second took 3.3 to 4.7 s.
It peaked at 15.0 to 15.5 GiB and sent 394 to 412 requests for each stored GB. Spark peaked at 18.9 to 19.9 GiB and sent 98 or 99.

The same job on local files had needed 0.59x of Comet's CPU time. **Most of the difference from 0.91x is Comet's tuning,** which only this benchmark had. [The local runs](../experiments/cpu-of-first-jobs.md#again-at-fff580ef-with-a-tuned-comet) were on another VM of that kind:

| Median CPU s on 16 cores | Millrace | Spark with Comet | Ratio |
|---|---|---|---|
| Local files, one worker, `--off-loopback` | 133 | 247 | 0.54 |
| And Comet has `skipPartial` and batches of 32,768 rows | 133 | 169 | 0.79 |
| Iceberg on S3, four workers, without delays | 201 | 222 | 0.91 |

The last step adds TLS, deletes, files that Spark wrote, four sets of JVMs that each compile the job, and a first job instead of a repeated one for Spark. These were not measured separately.
Nor was the step to the 1.04 above, which had an earlier commit, another processor, a busy machine, and one worker, with which Spark encrypts no shuffle.

## What each change gained

| Change | Before | After |
|---|---|---|
| A small artifact is put directly, and markers and known lengths need no LIST or HEAD | 23 requests in series for a job's jar | 10 |
| The same in the commit, and the client does not wait for the clean-up on S3 | 2.9 s from the last task's PUT to the client's exit | 1.3 s |
| Buffers of S3 and Parquet take 1/24 of the task's memory each, as those of HDFS do. A sixth of the table, cold, with `--task-memory 128m` | 189 CPU s, with an executor out of memory and two replaced | 104, with none |
| The same with `256m` | 97 CPU s | 89 |
| TLS handshakes, the SDK and its HTTP client stay in C1 | C2 spent 1.2 s on them in a new executor, and 0.9 s in its worker with the class-file API | Not measured alone |
| A streamed shuffle replica is read by exact ranges | Each request read up to 32 MiB ahead | Not measured |
| A worker loads its S3 client when it joins a job | At its first replica | Not measured |

## What was tried or considered, and left out

| Idea | Why not |
|---|---|
| Hedging `CompleteMultipartUpload`, of which 1% wait 2 s | Forty pairs of simultaneous completions left their objects intact. But a completion in SeaweedFS's source keeps the newest copy of each part and deletes the others. With a late duplicate of a part between two completions, one could delete data of the other's object |
| Replicating large map outputs to S3, at 0.15 instead of 3 times the cost of a transfer | It stored over half of their bytes, and a healthy run took 241 CPU s instead of 211. With kills both builds took about 115 s, beside a server that was compacting. It deserves a run on separate machines |
| Opening the next attempt's input early | With the delays, each slot waited 3.2 s of 52 for input, and without them 1.0 s. It would gain 4% at most, and needs a new command between worker and executor |
| A cheaper first request: a second start-up cache, or `HttpURLConnection` with the SDK's signer | Not built. It is the next step for reclaimed workers |
| Deleting losers' files before the job's end | It is [unsafe](iceberg-commit.md) without a second protocol, and saves only storage for the job's duration |
| Expiring the table's property for each job ID | It is what keeps an ID from appending twice after its snapshot has expired, and the coordinator cannot tell a generated ID from one that will be repeated |
| Merging `IcebergCommitter` and `DirectoryCommitter` | They share their interface but no steps: one renames a directory, and the other never moves a file |
