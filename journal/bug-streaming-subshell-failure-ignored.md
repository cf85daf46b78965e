# A crash inside (a | b) committed partial output (partly open)

Found by a model testing job programs. The same pipeline without parentheses failed the job.

**Cause.** Only the top shell's `PIPESTATUS` was checked.

**Fix.** For a command with a pipe and a parenthesis or brace, traps record the hidden failures of subshells and functions, and the command fails if
one belongs to its last pipeline. Substitutions and sourced files are exempt. Bash runs no trap in an `if` or a loop that is itself a pipeline stage,
or in a subshell with only compound commands; those stay open, and need `set -o pipefail`.

**Rejected.** `pipefail` for every command changes which branch `a | grep -q x && b` takes, and fails `sort | head`. Failing for every subshell [broke
correct commands](bug-streaming-handled-subshell-failure-fails.md).

**Test.** `CommandRunnerTest.failureEarlyInANestedPipelineFails` and `nestedPipelineKeepsItsMeaning`;
`failureEarlyInAPipelineInsideAConditionalStageFails` is expected to fail.

**Cost.** Such a command runs a trap for each simple command, and forks once more for each subshell or substitution. Not timed.

**Also open.** Bash discards the status of `<(command)` and of a background process, even under `pipefail`.
`StreamingJobTest.failureOfASubstitutionOrBackgroundProcessFails` is expected to fail.
