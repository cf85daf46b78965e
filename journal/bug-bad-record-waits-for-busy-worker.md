# A skipped record waits for a worker that a higher priority holds (open)

Found by a model testing the cluster.

**Symptom.** A job with a record that user code rejected waits beside an idle worker while higher priorities hold all others. Earlier releases do not wait.

**Cause.** The fix for [the full disk](bug-full-disk-drops-records.md) needs a second machine to confirm the skipped record.

**Fix.** None for skipped records. A failing task's last attempt stops waiting after 20 s, unless the idle worker shows a sign of a fault.

**Rejected.** Letting the idle worker confirm itself after 20 s [committed a wrong total](bug-worker-restart-confirms-own-skips.md). Preempting the higher priority would let any user delay it.

**Test.** `SkippedRecordsTest.doesNotWaitForWorkersThatAHigherPriorityHolds` is an expected failure.

**Cost.** Such a job is late.
