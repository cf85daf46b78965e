# A confirmation on a hung worker gets no backup (open)

Found by a model testing the cluster.

**Symptom.** `map` hangs on one of two workers. A job with a record that user code rejected waits for three task timeouts. Earlier releases do not wait.

**Cause.** The fix for [the full disk](bug-full-disk-drops-records.md) needs a second machine, and the hung one is the only candidate.

**Fix.** None.

**Rejected.** A backup on the first worker would let a faulty machine, which skips records quickly, overtake a healthy one.

**Test.** `SkippedRecordsTest.aConfirmationOnAHungWorkerGetsABackup` is an expected failure.

**Cost.** Such a job is late.
