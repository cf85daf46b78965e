# A crash inside (a | b) committed partial output

Found by a model testing job programs. The same pipeline without parentheses failed the job.

**Cause.** Only the top shell's `PIPESTATUS` was checked.

**Fix.** For a command with a pipe and a parenthesis or brace, traps check the last pipeline of each subshell and function, and report to the
supervisor without changing a status. Substitutions and sourced files are exempt. Bash runs no trap in an `if` or a loop that is itself a pipeline
stage, or in a subshell with only compound commands, so those remain like a script: they need `set -o pipefail`.

**Rejected.** `pipefail` for every command changes which branch `a | grep -q x && b` takes, and fails `sort | head`.

**Test.** `CommandRunnerTest.failureEarlyInANestedPipelineFails`, `nestedPipelineKeepsItsMeaning`.

**Cost.** Such a command forks once more for each subshell or substitution. Not timed. A `grep` without matches now also fails inside parentheses.
