# A subshell before the last pipeline fails a command (open)

Found by a model checking the fixes of job programs. `(grep x f | wc -l); { cat; } | sort` fails if nothing matches, and so does such a function directly before a
last subshell. It is a remainder of [streaming-handled-subshell-failure-fails](bug-streaming-handled-subshell-failure-fails.md); the release accepted both.

**Cause.** Bash runs no DEBUG trap before a compound stage, so the count of commands cannot tell `(a | b); (c) | d` from `(a | b) | d`.

**Not fixed.** No exact way to tell them apart was found. The check stays, because without it a crash commits partial output. End the subshell with `; true`.

**Test.** `CommandRunnerTest.subshellBeforeAPipelineWithACompoundStageIsNotChecked` is expected to fail.
