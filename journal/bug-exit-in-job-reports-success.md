# System.exit(0) in a job reported success

Found by a model testing job programs. Under `--sequential` or `--total-order`, the command exited with 0 and no output.

**Cause.** The job's code runs in the client's JVM.

**Fix.** `ExitGuard`, a shutdown hook of `run`, makes the exit code 1 unless the command itself or a signal began the shutdown. `Runtime.halt` runs no
hook, so a task's direct calls of it are rewritten to replace the status 0. A halt by reflection, in a pipeline's `define` or in native code is not
covered; only a second process could see it.

**Test.** `JavaSemanticsTest.jobThatEndsTheClientsJvmFails`.

**Cost.** None known.

**Open.** `JavaSemanticsTest.jobThatHaltsTheClientByReflectionFails` is expected to fail.
