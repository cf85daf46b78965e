# A task waited for a worker that a higher priority held

Found by a model testing the cluster.

**Symptom.** A job with a skipped record, or with its last attempt to run, waited beside an idle worker for as long as a higher priority held the other one.

**Cause.** The fixes for [the full disk](bug-full-disk-drops-records.md) and [the retries](bug-retries-return-to-bad-worker.md) waited for another worker without a timeout. No release had this bug.

**Fix.** The wait ends after 20 s if higher priorities hold all untried workers. It continues while anything points to a fault of the idle worker: it is avoided, has under 1 GiB free, or failed the task with an errno or a refusal.
A wrong total is worse than a late one.

**Test.** `SkippedRecordsTest.doesNotWaitForWorkersThatAHigherPriorityHolds`.

**Cost.** Such a job then has only the protection of a cluster of one machine.
