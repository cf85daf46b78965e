# Jobs block each other on full disks if storage refuses their map output

Fixed, and seen only in the model. It was a regression: in 0.4.0, two jobs that fitted only in turn [both committed](map-outputs-deadlock-worker-disk.md).

**Symptom.** Four disks hold 20 map outputs in all, and neither storage nor a peer accepts a replica. Each job has 16 maps, so it would fit alone.

| Workload | Outcome | Test in `LastingFaultTest` |
|---|---|---|
| Two jobs, on disks that were small before they began | One fails with the sizes | `twoJobsWithoutReplicasCommitOnDisksThatWereAlwaysSmall` |
| Two jobs, on disks that the leader saw larger when they began | Both wait. At equal priorities, one fails after 1,810 s with "failed 4 times", and the other then commits | `twoJobsThatFillTheDisksTogetherRunInTurnWithoutReplicas` |
| The same, while the first job's output storage is unavailable | The second still waits after 300 s | `aJobWithoutReplicasDoesNotWaitForTheDiskSpaceOfAJobWithoutStorage` |
| One job behind a job of 40 maps, which can never fit | It commits after 113 s; the limit is 30 s | `anOversizedJobWithoutReplicasYieldsTheDisks` |

**Cause.** [Eviction to storage](../decisions/decommissioning.md) replaced suspension, so only the end of a job frees the space of outputs that storage refuses.
`DiskSpacePolicy` fails a job after 120 s of worker faults, but only if the blocked jobs exceed the largest capacity that the job has seen, because space may return. Otherwise the limit of `RetryPolicy` applies.

**Fix.** Suspension is back, but only once no shuffle file has left the disks for 5 s, so it never competes with eviction. One order decides: jobs that cannot fit alone or wait for storage come last,
then the lower priority, then the younger. A job resumes when the other has ended or no longer precedes it, or when both fit. Only a job that cannot fit alone fails.
