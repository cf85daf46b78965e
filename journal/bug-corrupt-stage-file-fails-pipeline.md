# A corrupt result of a finished stage fails the pipeline (open)

Found by a model testing the commit path. One byte of a result file changed under unchanged metadata. The next stage detected it, and the pipeline failed instead of running again. Nothing was committed.

**Cause.** The [verification of finished stages](bug-pipeline-fails-on-lost-stage-file.md) compares only the metadata of results, and does not take a task's error as evidence. No fix has been tried.

**Test.** `PipelineStagingIT#recomputesAStageThatIsCorruptUnderUnchangedMetadata` is expected to fail.
