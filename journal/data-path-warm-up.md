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
