# Warming up the data path

The first rollup on a new cluster took 4.5 to 6.6 s, and the third 1.0 to 1.2 s. Profiles of all 16 executors showed
the JIT compilers using 55 CPU s for the rollup and 120 CPU s at 10,000 x 1,000 tasks, against 14 and 50 for a warm job.
Every executor compiles the same code, on the core that should run its task.

| Option | Result |
|---|---|
| `-XX:+UseTransparentHugePages` | Quiet machine, one cluster each: first rollup 6.6 to 4.5 s, first regroup 16 to 9 s; warm jobs unchanged. The runs without it came first on a new VM, so first-touch costs may inflate this. Kept |
| `dontinline` for I/O, per-block code and three large callees (`DataPathJitOptions`) | C2 compiles 213 KB of bytecode instead of 264 KB for the rollup, and 258 KB instead of 355 KB for many small tasks. On the quiet machine the first job took 4.10, 3.94 and 3.60 s against 4.75, 3.60 and 3.66 s: **no measurable gain in time**. Kept for the smaller compile volume |
| `Unsafe` instead of `VarHandle` | 40% less bytecode but only about 12% less C2 time, and the same first job. Dropped |
| Higher tier 4 thresholds | No gain for the rollup, and 30 to 40% more CPU for many small tasks, which stay in profiled code. Dropped |
| `-XX:InlineSmallCode=1000`, `-Xbatch` | Within the noise. Dropped |
| `-XX:-UseOnStackReplacement` | Long loops stay slow for several jobs. Dropped |

The guess was that flags could halve the warm-up. They cannot: after the repeated inlining of I/O is gone, no method takes
more than a tenth of C2's time. Only compiling once for several slots would remove the cost.

Encryption added 0.2 to 0.5 s to an executor's first job, until C2 had compiled the callers of the AES-GCM intrinsics.

## Executors that see little of each job

With 1,000 one-slot workers, an executor maps ten splits of 20 MB from HDFS in a job. To reproduce that, six such workers
with 128 MB a task ran the rollup on 1.2 GB in a local HDFS. Figures are CPU ms for one executor, from `/proc`, with C2's
share in parentheses. Each row is one cluster on a loaded machine, so differences under 20% are hints.

| Each row adds to the one above | First job | Second | Third | Fourth |
|---|---|---|---|---|
| b7f8803 | 4,440 (1,950) | 930 (330) | 950 (390) | 700 (130) |
| Hadoop, compression and encryption in the start-up cache; also the new key table | 4,010 (2,040) | 820 (200) | 790 (280) | 550 (80) |
| C1 only for code that runs once a task or block; training on generated logs | 3,470 (1,430) | 730 (110) | 760 (220) | 680 (100) |
| A higher threshold for on-stack replacement | 3,530 (1,410) | 670 (70) | 710 (180) | 680 (190) |
| No hot `String.split` in training; also inlining `map` (a061480) | 3,470 (1,390) | 580 (70) | 590 (80) | 460 (40) |

- Loading and initializing the Hadoop client took 0.65 s on the task's thread. Training has no NameNode, so it calls a
  server that closes each connection. About 500 classes are still loaded from jars, and the cache grew from 28 to 49 MB.
- A repeated jar was not being compiled again, as I had assumed. The later jobs' C2 time went to callers that became hot
  late and inlined everything again, to the HDFS read path and to `String.split`.
- The JVM compiles a method early if it was hot in training. One training job made `String.split` hot, so every executor
  spent 0.2 s on it in about its fourth job, for the few paths that it splits. Turning that replay off
  (`-XX:-AOTReplayTraining`) made the first job worse: 5,130 against 3,870.
- Higher tier 3 thresholds moved time from C1 to the interpreter, and gained nothing.
- With a back-edge threshold of 400,000, the reduce loop of the 8 GB rollup appeared to be compiled only in the third job.
  It is now 150,000, and those outer loops stay in C1.
