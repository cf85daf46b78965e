# A briefly full disk suspended a job

Found by a model testing the cluster.

**Symptom.** Another process filled the disk for 12 s. The younger job then waited for the older one, beside an empty disk. No release had this bug.

**Cause.** [A suspension](map-outputs-deadlock-worker-disk.md) ended only with the other job.

**Fix.** It also ends when the free space exceeds twice what was free or held by map outputs at its start. That threshold at least doubles with each such resumption. Copying stays off for the jobs that were active.

**Test.** `LastingFaultTest.aBlockedJobResumesWhenAnotherProcessFreesTheDisks`.

**Cost.** The job still repeats its maps.
