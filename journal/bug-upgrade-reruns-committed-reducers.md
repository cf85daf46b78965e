# An upgrade reruns committed reducers (partly open)

Found by a model testing the commit path. Two installations differed only in a resource of the command line's jar, and the job ran again from its start.

**Fixed.** A single job whose tasks have all finished now commits, because no task of the new build has to run (`UpgradeTest#commitsAJobWhoseTasksHaveFinishedUnlessAFileIsLost`). No cost.

**Open.** Any other job would mix results of two builds, which [has given a wrong total](upgrades.md). That is safe only if both builds compute the same results, and a hash can show that only for equal code.
A hash of just the jars that tasks can load is the present one: executors have the worker's whole class path, with the command line's jar, whose resources they can read.
A narrower class path would not help a real upgrade either, because each release changes the engine's jar.

The expected failure is `UpgradeTest#keepsCommittedReducersIfTheTaskCodeIsTheSame`.
