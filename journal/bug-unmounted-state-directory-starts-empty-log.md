# A running coordinator started an empty log on a bare mount point

Found by a model testing the commit path. While the state directory's volume was unmounted, the coordinator led from a new log, and lost the job that it accepted.

**Cause.** `Standby` called `createIfAbsent` before every election.

**Fix.** A process creates the log only before its first replay. Afterwards it waits while the log is absent, or ends before the last batch that the process has read or written, as
an old copy below the mount point does.

**Open.** A process that starts on a bare mount point still creates a log. Coordinators have no local state, so this equals the first start of a cluster. A marker in the key directory would not
work, because the documented installation makes that read-only for them. An explicit initialization command would, but changes every installation. The manual says how to prevent it.
The expected failure is `CoordinatorServerTest#createsNoLogWhenItIsRestartedWithoutItsMount`.

**Test.** `CoordinatorServerTest#waitsWhileItsStateDirectoryIsAbsentOrOlder`.

**Cost.** A coordinator must be restarted to use a restored copy.
