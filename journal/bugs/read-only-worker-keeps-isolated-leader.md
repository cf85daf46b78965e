# A worker that storage refuses keeps an isolated leader, which fails the job

Found by a model testing the core.

- **Symptom:** A partition left the leader one worker, whose mount of the output was read-only. The job failed, although a healthy worker reached the standby.
- **Cause:** Only [worker faults and outages](full-worker-keeps-isolated-leader.md) let the standby take over. A task that awaited an absent worker did not, and failed after 120 s.
- **Fix:** A job also lacks a worker while it runs nothing, and its next task accepts none of the connected ones. Confirmations of skipped records are exempt, because each takeover would discard the result to confirm.
- **Second fix:** A refused task waits for absent workers whether or not the job has a result. An ordinary denied permission is reported up to 120 s late if a worker has just left.
- **Test:** `RetryTest.aJobLacksAWorkerWhileItsTasksAwaitAnAbsentOne`. Also `refusalsDoNotFailANewJobWhileItsHealthyWorkerIsCutOff`.
- **Cost:** If storage refuses a task on both sides of a partition, the leadership can alternate until the partition ends.
