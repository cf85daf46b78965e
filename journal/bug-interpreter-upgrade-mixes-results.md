# A program that changes in mid-job mixes results (partly open)

Found by a model testing job programs. A streaming job called an installed script that was replaced between two maps, and committed the keys of both
versions.

**Cause.** The build ID covers only the engine's jars.

**Fix.** Each Java and Python task reports its language's feature release, and a job or stage whose winners differ fails. Patch releases are not
compared, so that workers can be patched one at a time. The rest is open: a command or an import can read any file of its machine, and the engine
cannot know which ones affect the result. Files shipped with `--file` and `--archive` are pinned.

**Rejected.** Hashing the command's first word would miss this case, in which the program is a later word, and all that a program loads. It would also
fail jobs on workers with different builds of `awk`.

**Test.** `resultsOfTwoRuntimeVersionsNeverCommit` in the coordinator's tests; `StreamingJobTest.programThatChangesBetweenTasksDoesNotCommit` is
expected to fail.

**Cost.** About 14 bytes for each winner in the log. Workers with different releases now fail a job.
