# A worker that joins across a failover hides an absent host

Fixed, and seen only in the model.

**Symptom.** A task succeeds on only one host, whose worker restarts. The leader fails over, and a worker joins on a new host, where the task fails too.
The job fails after 4 s with "Map 0 failed 4 times", although the healthy worker returns after 60 s. Without the failover, or without the new worker, the last attempt waits for it and the job commits.

**Cause.** The log's `ClusterSize` holds the numbers of workers and hosts, not their identities. The new worker restores both numbers, so `Cluster.expectsUnknownWorker` and `expectsUnknownHost` are false, and the last attempt is spent on a broken host.

**Fix.** The log holds digests of the sets of workers and hosts, in place of two numbers and the largest memory. A new leader expects an unknown worker until its own set has the same digest, or for 120 s.

**Cost.** If a worker joins across a failover, a job that fails everywhere reports that up to 120 s later.

**Test.** `RetryTest.theLastAttemptWaitsForAnAbsentHealthyWorkerAlthoughAnotherJoinsAcrossAFailover`.
