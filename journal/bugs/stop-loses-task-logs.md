# An orderly stop lost the latest task logs

Found by a model testing the cluster.

**Symptom.** After `cluster stop` within a second of a job's end, its last logs were gone.

**Cause.** The leader saved once a second, and not when it stopped.

**Fix.** It saves once more, and waits up to 1 s for that.

**Test.** `TaskLogStoreTest.aStoppingLeaderSavesTheLatestFragments`.

**Cost.** Up to 1 s at a stop.

**A second cause.** The test failed once under load. `Thread.interrupt()` wakes a sleeping thread first, and only then closes the channel that the thread uses, so it can close the file of the last save. That save now runs on another thread. The cause is inferred from the JDK's source; the failure was not reproduced.
