# Map outputs that could be discarded filled the disks

Found by a model testing the cluster.

**Symptom.** Two jobs with 80 MiB of map output each shared a disk of 128 MiB, and neither advanced. One job stopped too, when the copies of its outputs filled the disks.

**Cause.** A full disk was only retried. Nothing freed space before a job had ended.

**Fix.** `DiskSpacePolicy` acts when a job has had only worker faults for 5 s, and the copies and the outputs of the jobs behind it exceed the cluster's free space. It deletes all copies.
If that does not help, it suspends the last job by priority and age, and deletes its outputs, until the first job has ended.

**Test.** `LastingFaultTest.twoJobsThatFillTheDisksTogetherContinueInStorage` and `replicasThatFillTheDisksAreDeleted`. Eviction now comes first, and suspension applies only [if storage refuses](jobs-block-each-other-on-full-disks.md).

**Cost.** The suspended job repeats its maps, and the active jobs make no more copies.
