# A job that is suspended for disk space waits for a job without storage

Found by a model following a lead.

- **Symptom:** In the model, the map outputs of two jobs did not fit together, so the younger was [suspended](map-outputs-deadlock-worker-disk.md). The older then lost its output's storage. The younger waited throughout that outage, although its own storage worked.
- **Cause:** A suspension ends only with the other job, a change of priority or ample free space.
- **Fix:** A job that has lacked storage for 120 s comes last in the [order of reservations](../decisions/fault-attribution.md). The cost is that it may lose its map outputs to a lower priority.
- **Test:** `LastingFaultTest.aJobDoesNotWaitForTheDiskSpaceOfAJobWithoutStorage`. Eviction has replaced suspension, so the bug is [open again if storage refuses](jobs-block-each-other-on-full-disks.md).
