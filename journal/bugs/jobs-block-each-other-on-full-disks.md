# Jobs block each other on full disks if storage refuses their map output

Open, and seen only in the model. It is a regression: in 0.4.0, two jobs that fitted only in turn [both committed](map-outputs-deadlock-worker-disk.md).

**Symptom.** Four disks hold 20 map outputs in all, and neither storage nor a peer accepts a replica. Each job has 16 maps, so it would fit alone.

| Workload | Outcome | Test in `LastingFaultTest` |
|---|---|---|
| Two jobs, on disks that were small before they began | One fails with the sizes | `twoJobsWithoutReplicasCommitOnDisksThatWereAlwaysSmall` |
| Two jobs, on disks that the leader saw larger when they began | Both wait. At equal priorities, one fails after 1,810 s with "failed 4 times", and the other then commits | `twoJobsThatFillTheDisksTogetherRunInTurnWithoutReplicas` |
| The same, while the first job's output storage is unavailable | The second still waits after 300 s | `aJobWithoutReplicasDoesNotWaitForTheDiskSpaceOfAJobWithoutStorage` |
| One job behind a job of 40 maps, which can never fit | It commits after 113 s; the limit is 30 s | `anOversizedJobWithoutReplicasYieldsTheDisks` |

**Cause.** [Eviction to storage](../decisions/decommissioning.md) replaced suspension, so only the end of a job frees the space of outputs that storage refuses.
`DiskSpacePolicy` fails a job after 120 s of worker faults, but only if the blocked jobs exceed the largest capacity that the job has seen, because space may return. Otherwise the limit of `RetryPolicy` applies.

**Fix.** None has been tried. Deleting one job's map outputs, and pausing it until the other ends, would bring suspension back for this case.

**Workaround.** Give the staging directory enough quota, or run the jobs in turn.
