# One JVM for the tasks of stateless Java jobs

**Problem.** A first job cost 36 to 128 CPU s more than a repeated one on 16 slots, because [each slot's JVM](executor-per-slot.md) compiled it.

All figures are CPU s of the cluster's processes / seconds from submit to commit, on a shared machine with exclusive cores. Identical runs differ by up to 30%.
The job is `small` of `bench/cpu`: a rollup of 5 million events into a million groups, after one unrelated job. A "new class" is that job under another name.

## One JVM or several

Four cores, one build, two alternating runs. The unshared variants ran a job that fails the analysis below, and is otherwise the same.

| Design | First job | Next new class | Repeated | Peak GiB |
|---|---|---|---|---|
| A JVM for each slot, with the ahead-of-time profiles | 14.0 / 3.55, 13.3 / 3.38 | 8.3, 7.3 | 4.5, 3.8 | 1.3 |
| The same with half of the executors | 7.7 / 2.18, 8.1 / 2.34 | 4.2, 5.3 | 4.1, 3.2 | 0.9 |
| A JVM for each slot, after its idle warm-up | 7.5 / 1.94, 6.6 / 1.67 | 7.2, 5.7 | 4.2, 4.0 | 1.9 |
| One JVM, with the gate below | 6.5 / 1.78, 4.9 / 1.41 | 4.9, 3.4 | 3.5, 2.8 | 0.8 |
| **The same after its idle warm-up** | 4.7 / 1.25, 4.0 / 1.17 | 3.9, 3.9 | 3.5, 2.6 | 0.9 |

Fewer executors save CPU, but lengthen every job that could have used the cores. Sharing by itself, on 12 cores, took the first job from 23.8 / 2.2 (twice) to 12.1 / 1.44 and 15.5 / 1.65.

With everything below and default settings, `bench/cpu/compare.py` on 12 cores gave 4.07 (3.95 to 4.18) / 0.69 (0.62 to 0.70) in three verified runs, which is 1.87 times DuckDB's CPU.
The earlier build took 21.9 (21.6 to 23.5) / 2.02. That gain includes other work on the record path, and needs a worker that has been idle for its warm-up.

## Design

- **One mechanism.** An executor has a capacity of one or of all slots. A heap above 30 GiB would lose compressed pointers and the start-up cache, so a larger worker has several.
- **Only code is shared.** Each task thread has its own buffers, storage client, tokens, connections, location table, side files, output and monitor. To the worker it looks as an executor did.
- **The executor decides whether a job can share,** before it loads any of its classes: the jar must be provably free of static state, and use no parallel stream. Otherwise it returns the group, and the worker
  remembers that. A verdict of the client would be missing from HTTP submissions, and the worker, which may be root, should not parse users' class files.
- **An exit is charged to nobody.** Each group is repeated alone. A job stops sharing on that worker once such a repetition ends its executor too, or after its second shared exit.
- **A leak, or a task that ignores its cancellation, retires the executor,** which finishes its other groups first. Killing it at once would turn one preemption into sixteen. A stalled task that is not cancelled
  cannot wait like that, because the others may be reducers that need its output.
- **Memory.** Threads that hold buffers never add up to more than the worker's slots; idle ones are told to drop theirs. The executor ends itself if its live heap exceeds those threads' limits together.
  So a task above its own limit can pass beside tasks below theirs. That changes no result, but such a job may fail on one night and pass on the next.

## Threads in profiled code contend

With one JVM, the first job's maps still used four times the CPU of repeated ones, but the compilers only a sixth of the total. The hottest frames were trivial getters in tier 3, whose profile counters all threads update.
Twelve threads there made little more progress than one. Twelve cores, without the warm-up, one run each unless listed:

| Option | First job | Second and third new class | Verdict |
|---|---|---|---|
| None | 10.6 / 1.22, 11.5 / 1.38 | 6.2, 5.1; 6.9, 5.0 | |
| 12 compiler threads for 4 | 10.2 / 1.40 | 6.5, 6.6 | Dropped |
| `-XX:-C1ProfileInlinedCalls` | 9.8 / 1.43 | 6.1, 5.1 | Dropped |
| `-Xbatch`, which blocks only the thread that asks | 9.7 / 1.94 | 6.4, 5.0 | Dropped |
| No tiers | 13.1 / 1.66 | 6.9, 6.7 | Dropped |
| Lower tier 4 thresholds | 12.3 / 1.49 | 8.3, 6.2 | Dropped |

`CompilationGate` therefore runs a new class's maps one at a time until the compiler threads have been idle for 15 ms, for at most 0.5 s. A task that waits for storage leaves them idle, so the gate opens after 175 ms ([it was 75](key-words.md#the-first-job)).

| A later build | First job | Second and third new class |
|---|---|---|
| No gate | 10.6 / 1.16, 12.1 / 1.28, 11.8 / 1.28 | 5.7, 5.0; 5.8, 4.5; 5.8, 5.0 |
| Watching C2 | 6.8 / 1.10, 7.2 / 1.15, 7.5 / 1.12 | 4.4, 3.4; 4.1, 2.8; 4.5, 4.0 |
| Two tasks at a time | 6.0 / 1.12 | 4.6, 3.3 |
| **Watching C1 too** | 8.6 / 1.19 | 4.1, 2.9 |
| The same after the idle warm-up | 5.3 / 0.88 | 4.5, 3.6 |

C2 is idle while a new JVM loads classes, so watching it alone gained nothing for a JVM's very first job (6.7 to 7.3 against 7.0 to 7.4); with C1 that took 4.7. The warm-up now runs once for a machine, so it is also on for 8 or more slots on loopback.
The gate was not measured beside a backlog of other jobs, where the compilers are busier.

## The collector

2 GB of text on 12 cores, one cluster each, as the cluster's first job / as a second new class / repeated, in CPU s.

| | `BillingRollupStrings` | Peak GiB | `GroupByUser` | Peak GiB |
|---|---|---|---|---|
| A JVM for each slot, serial | 74.0 / 33.3 / 19.7 | 3.2 | 75.3 / 32.8 / 27.3 | 5.6 |
| **G1** | 25.9 / 19.1 / 15.5 | 3.8 | 36.5 / 23.5 / 23.6 | 5.0 |
| Parallel | 25.4 / 17.6 / 15.8 | 1.8 | 36.1 / 24.2 / 18.2 | 4.4 |

The parallel collector is no slower here, and smaller. G1 was kept because it returns memory when other executors need the slots, collects the old generation without stopping every task, and does not wait for a native decompressor to release its array.
Those three reasons are from its design, and were not measured.

## Costs

Four cores, alternating with the build before this change, which also lacks other work on the record path.

| | Before | After |
|---|---|---|
| `BillingRollup` on 2 GB, from no running process | 31.6 / 10.2, 29.1 / 9.2, 31.8 / 10.4 | 20.1 / 7.8, 20.5 / 9.5 |
| The same, repeated | 8.3, 9.2, 8.6 | 8.5, 8.5 |
| In 1 MB splits with 200 reducers, second run | 23.0, 24.8, 23.8 | 18.1, 20.3 |
| A job of 1 MB, fourth run, in ms | 63, 66, 95 | 62, 82 |
| **A worker's first streaming job,** of 1 MB | 5.0 / 1.11, 4.8 / 1.07 | 8.4 / 2.05, 8.5 / 1.95 |

Unshared executors now start when a job needs them, so the first such job waits for them and finds no compiled code.
