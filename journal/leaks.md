# Leaks

## Executor memory

Executors grew by about 1.5 MB in 1,000 jobs. I expected retained class loaders, but the number of loaded classes was constant.
Between jobs 2,000 and 4,000 of `bench/run soak`, with 400 new job classes, native memory tracking and heap histograms showed:

| Growth | Holder |
|---|---|
| 165 KB of locks | HotSpot's `MethodData::extra_data_lock`. In JDK 25.0.3 its count stayed at its peak while classes were unloaded |
| 330 KB of code, 78 KB of class data, 42 KB of symbols | Not attributed further; some of the code is late compilation |
| About 800 strings and 1,200 map entries | The name and resource name of each unloaded job class, probably in the lock map and resource cache of the JDK's own loaders |

We found nothing that our code could free, so an executor is replaced after 500 jobs. That costs one JVM start and warm-up, and also
bounds what libraries leak in native memory.

`bench/run soak --jobs 30000` at a08f235, on four shared cores, with native memory tracking in the daemons:

| After job | 5,000 | 10,000 | 15,000 | 20,000 | 25,000 | 30,000 |
|---|---|---|---|---|---|---|
| Executor resident, MiB | 162 | 170 | 160 | 159 | 161 | 164 |
| Executor heap, KiB | 9,925 | 9,848 | 9,845 | 9,757 | 9,755 | 9,765 |
| Worker resident, MiB | 70 | 75 | 75 | 75 | 75 | 75 |
| Coordinator resident, MiB | 369 | 386 | 395 | 396 | 398 | 399 |
| Coordinator committed by the JVM, MiB | 386 | 385 | 385 | 385 | 385 | |

Descriptors and disk did not grow, and threads varied by one. The coordinator's resident size still rises by about 0.3 MiB in 1,000 jobs
while its committed memory and live heap are constant. `/proc/PID/smaps`, sampled during further runs, shows two causes and no leak:

| Part | Finding | Change |
|---|---|---|
| Java heap | G1 touches its committed pages gradually. In 24,000 jobs, 114 MiB became 259 of the 272 committed, with 21 MiB live | None: the committed size bounds it |
| Other anonymous memory | It rose in steps to 109 MiB in 15,000 jobs and never fell, because `malloc` keeps freed memory | It is trimmed every minute, and was 56 MiB after 24,000 jobs |

From job 8,000 to job 24,000 the resident size then stayed between 393 and 397 MiB, before the last change of the
[heap options](assignment-latency.md). In the default 3,000 jobs the heap is still being touched: it gained about 50 MiB
after job 2,000, with regions of 16 MB and of the default size, and the soak test reports that as growth. It did so in
all three runs with the present heap ratio, and in one with the earlier options. The cause of that step is not known.

With `--jobs 300 --leak-threads`, every job left a thread, and each executor had 20 threads and 87 MiB at every sample.

## Files and processes

| Leak | Fix |
|---|---|
| lz4-java's native library and jobs' temporary files stayed in `/tmp`, because executors are killed | Each executor has its own `java.io.tmpdir` in the data directory |
| SIGKILL left a client's compile directory, and the staging of `--sequential` and `generate` | A watchdog shell deletes them. `run --sample` took a median of 792 ms with it and 736 ms without, in 15 alternating runs on a shared machine that ranged from 567 to 921 ms |
| A task's child that called `setsid` outlived its job and executor | It is found by an [inherited resource limit](child-processes.md#daemons) |
| A killed `prepare` left its training run going | A watchdog kills it |
| A failed `prepare` left its cluster running. Reproduced by deleting `lib` during the training: the cluster's watchdog needed the launcher | It falls back to `kill` and `rm` |
