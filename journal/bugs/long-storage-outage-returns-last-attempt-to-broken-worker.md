# A long outage of storage sends a task's last attempt to a broken host

Found by a model testing the core.

- **Symptom:** One host lacked the job's command, and the output's file system was full for 170 s. After 120 s the job failed with "Map 0 failed 4 times".
- **Cause:** The last attempt [gave up on the healthy worker](temporary-fault-returns-last-attempt-to-broken-worker.md), although the outage was common to all workers.
- **Fix:** While the job waits for storage, the failures must span 30 minutes. A success elsewhere restores the 120 s.
- **Second fix:** The 30 minutes are gone. While storage is unavailable the job waits and says so, even if its code fails on every other host.
- **Test:** `RetryTest.theLastAttemptOutlastsAStorageOutageOfSeveralMinutes`. Also `theLastAttemptOutlastsAStorageOutageOfOverHalfAnHour`.
