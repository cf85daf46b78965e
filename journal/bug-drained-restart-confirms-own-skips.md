# A faulty worker confirms its own skipped records while the others are away

Found by a model testing the fixes to the scheduler.

- **Symptom:** Under `--max-bad-records`, with one faulty and one healthy worker, a job committed 0 to 10 rows of 20, and reported the others as skipped. The healthy worker was drained and restarted, or the leader died during its restart.
- **Cause:** `Job.canUseWorker` excludes a draining worker from those that a confirmation waits for, and only the leader's memory holds the absent workers.
- **Fix:** None yet; **this bug is open**. A confirmation would have to wait for a draining worker, and after a takeover for workers that have not registered. Both waits need a bound, because a worker may have left for good.
- **Test:** `SkippedRecordsTest.waitsForAHealthyWorkerThatRestartsAfterADrainOrDuringAFailover` is expected to fail.
- **Cost:** None.
