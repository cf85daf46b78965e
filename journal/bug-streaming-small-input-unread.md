# A command that stopped early dropped up to 64 KiB

Found by a model testing job programs. A mapper that read one line of each small file committed 20 of 20,000 records.

**Cause.** Only a failed write revealed unread input, and a pipe holds 64 KiB.

**Fix.** The supervisor keeps the pipe open, and the engine counts what remains. Any remainder fails the attempt. The exception is a command that
reads nothing of an input below 64 KiB, as a generator does whose input only starts its tasks. What a command reads into its own buffer and discards,
as `head` does, cannot be observed.

**Test.** `CommandRunnerTest.commandThatLeavesItsLastLineUnreadFails`.

**Cost.** One more thread for each command. Not timed. A command that stops early on purpose needs `&& cat >/dev/null` for small inputs too.

**Open.** `StreamingJobTest.commandThatDropsLinesOfASmallInputFails` shows both exceptions, and is expected to fail.
