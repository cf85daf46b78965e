# The counters of two stages were interleaved (partly open)

Raised by a model testing the kinds of job. Two `awk` stages that each count 100,000 lines put two counters on 73,954 lines, which failed the job.

**Cause.** The stages share one pipe for stderr. mawk's `print` and `python3 -u` write a line's text and its line feed separately, mawk's `printf` writes
single characters, and a block-buffered writer cuts lines anywhere.

**Fix.** A complete counter may be followed by another on its line. Its line feed must then arrive as an empty line, because otherwise its amount may have
been cut, and the job fails.

**Rejected.** Not built: a line-buffering filter for each stage. It would delay a crash's message until after the exit status, reorder a stderr that the command
redirects, and never end beside a daemon. It would not reach the pipelines inside scripts either.

**Test.** `CommandRunnerTest.countersOfTwoStagesMayShareALine` and `counterWhoseAmountAnotherOneInterruptsFails`.

**Open.** A pipe does not say who wrote a byte. A counter that another stage's text cuts elsewhere fails the job, or is lost if the cut is within
`reporter:counter:`. `countersThatTwoStagesWriteInPiecesAreCounted` is expected to fail.
