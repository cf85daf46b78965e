# One executor for each slot, or one for several

Superseded by [the shared executor](shared-executor.md), except for jobs that cannot share a JVM.

## Problem

Sixteen executors each compile the same engine and user code. The first rollup on a new cluster took 4.3 s against 1.1 s
warm, and a cold run cost 69 CPU seconds against 16.

## Options

Commit `835f7fa` adds an experiment, `-Dmillrace.shared-slots=N`, in which N slots connect to one JVM with N times the heap.
Slots share a job's classes when its jar provably has no static state. It has no failure handling. A later commit removes it.

`bench/run compare rollup strings many_tasks cold --peers none --runs 3 --warmups 1 --seed 1` at `968ede0`, on an otherwise
idle machine: 8 GB, 16 cores, 2 workers of 8 slots. The variants ran one after the other, not alternately. Times are seconds.

| | One JVM a slot | One JVM for 8 slots |
|---|---|---|
| Rollup, first job | 4.30 | 2.68 |
| Rollup, next three | 1.38, 1.14, 1.10 | 1.28, 1.09, 1.14 |
| `String.split` rollup | 3.66, 3.50, 3.52 | 4.28, 3.95, 3.94 |
| 10,000 x 1,000 tasks | 6.32, 5.29, 6.23 | 5.75, 5.04, 4.69 |
| From no running process | 5.49, 5.44, 5.29 | 3.56, 3.66, 3.55 |
| CPU seconds from no running process | 69.5 | 37.5 |
| Peak memory of the rollup | 3.0 GB | 1.5 GB |

Sharing wins whenever code is cold, and halves memory. Warm it ties, and it loses 12% on the job that allocates heavily,
probably because each serial collection stops eight tasks. A parallel collector was not tried.

## Decision

One executor for each slot. In a shared JVM an exit, heap exhaustion or a task that ignores cancellation takes down every
slot and cannot be attributed to one task, the heap limit stops being a limit for each task, and preempting one task can kill
seven. The main job runs on a warm cluster, where sharing gains no time.

The price is the cold start: 5.4 s at that commit, where the shared design would meet the target of 4.5 s. A design that
keeps both was sketched and not built: run a job in a shared JVM, and after any failure of that JVM repeat its attempts in
separate executors. It needs a hand-over of memory between the two kinds of executor, or a worker could use twice its budget.

## Isolation details that needed a decision

- **Ending with the worker.** Exiting when the socket closes fails for a suspended JVM and for orphaned grandchildren. Each
  executor is instead a session leader, beside a shell that blocks on a pipe from the worker and then kills the process group.
- **An outside kill** looks the same as the kernel's OOM killer or a task that kills itself. Counting free kills on each worker
  would let such a task tour the fleet, so the worker reports `EXECUTOR_KILLED` and the coordinator counts them for each task.
- **Heap left by another job** must not spend this job's retries. An attempt that exhausts the heap of an executor that has
  run other jobs is repeated once in a new executor before it is reported.
- **Timeouts count ticks**, not clock time, so a paused process does not blame its task or its sources when it resumes.
