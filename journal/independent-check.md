# Independent check

## Problem

The project's own tests share their authors' assumptions. This check was written by a model that wrote none of the
engine and did not read its source. It used the manual, `bin/millrace` and the HTTP API, with new jobs and new fault
schedules, on one machine.

## Method

Expected output came from separate Python code that implements the documented order, key encoding, partition hash and
row format. For the key distribution jobs it came from a plain Java `TreeMap` program. Counters were compared too.

| Workload | Cases | Contents |
|---|---|---|
| Generated jobs | 117 | Random key schemas of 1 to 4 components over every scalar type; `SumJob` with partial sums outside `long`; order-sensitive reducers; reducers that skip values; `combine`; `@GroupBy`; map-only. 3,000 to 1.1 million records, values up to 2.5 MB, up to about 170 x 97 segments. Files mix CRLF, byte order marks, blank lines, and multi-member gzip, Zstandard and bzip2 |
| Key distributions | 120 | 160,000 to 2.4 million records; common prefixes of 0 to 70 bytes; zero and 0xff bytes; distinct, hot, ascending and descending keys; distributions that change within a task. Three classes, reused with different parameters |
| Edge cases | 73 | CSV, JSON, number parsing, 1-byte splits, 4 MB keys, path order, damaged compressed files, `--max-bad-records`, side files, streaming, Python. 31 of them must fail |
| Scenarios | 11 | Tasks held at a chosen point while a fault is injected |

Fault runs recorded each command, reply, status change and change in an output directory, with 3 to 6 concurrent clients,
three priorities and cancellations. Two independent schedules overlapped:

- Workers: kill one or all; pause the daemon, its executors or both; kill executors; restart with an empty or old disk;
  flip, zero, swap or delete map outputs, spills and inventories.
- Coordinators and HDFS: kill or pause the leader; kill both coordinators; kill or pause a DataNode or the NameNode.

The partition runs used `millrace coordinator` and `millrace worker` with TLS and the encrypted shuffle, in a network
namespace, and removed one node's address at a time for 3 to 12 s.

## Promises

| Promise | Check | Result |
|---|---|---|
| P1: output equals one sequential run, whatever the memory, workers and timing | Every committed output against the reference; 48 MiB, 128 MiB and 1 GiB tasks | Held after the fixes of findings 1, 3, 4 and 7 |
| Key order, emission order of values, the documented partition | Each output file of the generated jobs | Held |
| `SumJob` is exact, and only a final overflow fails | Totals at and beyond both limits of `long` | Held |
| `combine` runs once for each key and split | A combiner that is neither associative nor idempotent | Held |
| P2: R files or none, and nothing partial is visible | Listings every 5 ms (HDFS: 20 ms); exit code against final state | Held after the fix of finding 2 |
| P3: committed output survives worker loss | Outputs read after all workers and their disks were destroyed | Held |
| P4: no committed reduce runs again after a restart | Executions counted inside the job, with every node killed | Held |
| P5: one worker is enough; faults and preemption fail no job | One survivor; the fault runs | Held after the fix of finding 2 |
| S1: no output mixes attempts of a map | Maps emit a random stamp; worker loss, then failover with an old disk | Held |
| S2, S3: backups race, and one attempt counts | Blocked reducers; two attempts released together | Held |
| The input is pinned, and a file named twice is read once | Append, replace, rewrite and remove during the job; links and globs | Held |
| Output paths are reserved; a job ID reattaches only to the same job | Aliases, nested paths, concurrent submissions, changed options | Held |
| A staged file that storage loses is recomputed | Deleted and truncated files | Held |
| Messy files equal clean ones; ambiguous or damaged ones are refused | Edge cases | Held |
| A skipped record's output and counts are discarded; one too many fails | Java and Python, at exactly the limit | Held |
| Jobs do not affect each other | Parameters, side files, locale, time zone, system properties, a damaged artifact cache | Held after the fix of finding 3 |
| A token changes only its user's jobs | Cancellation with another user's token; an unknown token | Held |
| An ended job leaves no files | Staging and worker directories | Held, except finding 5 |
| The manual's commands work | The tutorial, the streaming and Hadoop examples, `demo`, 16 other commands | Held |

Not covered: separate machines, one-way partitions, slow or full disks, power
loss, Kerberos, NFS, the installation steps, and S1 to S3 at full scale.

## First pass: commit f9721cc

| Run | Jobs | Faults | Correct output | Failed as expected | Cancelled | Wrong |
|---|---|---|---|---|---|---|
| `--sequential` | 172 | | 141 | 31 | | 0 |
| `file:`, 48 MiB tasks | 306 | | 274 | 32 | | 0 |
| `file:`, 1 GiB tasks | 138 | | 138 | | | 0 |
| `file:`, faults | 59 | 42 | 56 | | 3 | 0 |
| `hdfs:`, faults | 50 | 21 | 50 | | | 0 |

One of the 32 failures is a reducer that collects 550,000 values in a 48 MiB heap. The HDFS run was weak: its tasks were
so short that only four attempts were lost or failed. Later fault runs delay each task.

A second HDFS run, with those delays, had 46 jobs and 49 faults: 40 were correct and 6 cancelled. A partition run at
051dedb had 99 jobs and 8 partitions: all were correct.

## Second pass: commit c8b926b

| Run | Jobs | Faults | Correct output | Failed as expected | Cancelled | Wrong |
|---|---|---|---|---|---|---|
| `--sequential` | 172 | | 141 | 31 | | 0 |
| `file:`, 48 MiB tasks | 172 | | 141 | 31 | | 0 |
| `file:`, 1 GiB tasks | 138 | | 138 | | | 0 |
| `file:`, faults | 27 | 14 | 25 | | 2 | 0 |
| `hdfs:`, faults | 25 | 15 | 23 | | 2 | 0 |
| Encrypted, partitions | 59 | 7 | 59 | | | 0 |

All 50 checks of the scenarios passed, and the manual's commands worked. The fault runs had new seeds and were shorter
than in the first pass. The 138 largest cases were not repeated with 48 MiB tasks.

## Findings

All but 5 and 6 came from the scenarios. Each fix was checked again at c8b926b.

| | Finding | State |
|---|---|---|
| 1 | A map that modifies a `static final` set or array gets only a warning, and commits a total that depends on scheduling: 30, against 5 with `--sequential` | Fixed: the job fails |
| 2 | If the staging directory is deleted, the job waits indefinitely for "unavailable" storage | Fixed: the job fails |
| 3 | A system property that one job sets is visible to later jobs | Fixed |
| 4 | On a worker that runs as root, a task's write to a shipped file is visible to the job's later tasks | Fixed: the job fails |
| 5 | One empty staging directory remained after coordinator faults during submissions | Documented, not fixed |
| 6 | A job's attempt statistics restart at zero after a failover; its counters do not | Documented |
| 7 | After the first fix of 1, a seeded `static final Random` still committed a total that depends on scheduling | Fixed: the job is refused |

The fixes of 1 and 7 covered only some types. [Fresh static state for each task](state-between-tasks.md) later replaced both.
