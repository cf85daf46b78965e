# A running coordinator started an empty log on a bare mount point

Found by a model testing the commit path. While the state directory's volume was unmounted, the coordinator led from a new log, and lost the job that it accepted.

**Cause.** `Standby` called `createIfAbsent` before every election.

**Fix.** A process creates the log only before its first replay. Afterwards it waits while the log is absent, or ends before the last batch that the process has read or written, as
an old copy below the mount point does.

A process that starts on a bare mount point still creates a log. Coordinators have no local state, so this equals the first start of a cluster; the manual says how to prevent it.

**Test.** `CoordinatorServerTest#waitsWhileItsStateDirectoryIsAbsentOrOlder`.

**Cost.** A coordinator must be restarted to use a restored copy.
