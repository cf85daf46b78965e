# A function before the last pipeline failed a command

Found by a model checking the fixes of job programs. `count() { grep x f | wc -l; }; count; { cat; } | sort` failed if nothing matched. It is a remainder of
[streaming-handled-subshell-failure-fails](bug-streaming-handled-subshell-failure-fails.md), and was never released.

**Cause.** Compound and repeated stages are not counted, so the function seemed to be a stage of the last pipeline.

**Fix.** A function that ran in the checking shell itself is no stage of a longer pipeline, except with `lastpipe`.

**Test.** `CommandRunnerTest.nestedPipelineKeepsItsMeaning`.

**Cost.** None of its own. The traps made a shell loop that calls a function for each of 30,000 lines take 27 s instead of 2 s, in one run on a loaded machine.
