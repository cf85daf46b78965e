# A failing job with large tasks waits behind a higher priority before it fails (open)

Found by a model testing the cluster.

- **Symptom:** A job's code failed everywhere, and its tasks needed two slots. It reported no outcome for as long as a higher priority had a task on the only other host. Release 0.3.0 failed it in 33 s.
- **Cause:** [The last attempt waits](last-attempt-returns-to-broken-worker.md) for an untried host. A task of one slot gets an extra slot there, but a larger one could exhaust that host's memory.
- **Status:** Partly fixed. A task of several slots may exceed a worker's slots by one. It still waits while higher priorities hold two or more of the slots that it needs: a timeout would fail a job whose only idle host is broken.
- **Not built:** Preempting the higher priority after a longer wait. It is the only way to try that host, and a broken job of any priority could then cancel a task on up to 32 hosts.
- **Test:** `RetryTest.aLargeTaskThatFailsEverywhereFailsItsJobBehindAFullHost`, an expected failure; `aLargeLastAttemptWaitsBehindAHigherPriorityAndSaysWhy`.
- **Cost:** The failure comes as late as the first free slots of an untried host, and the job keeps its map outputs until then. In the real run it had no outcome after 150 s.
