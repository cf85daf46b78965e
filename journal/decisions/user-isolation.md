# Isolating users

Every job ran as the worker's OS user and reached HDFS under the nodes' principals. One user's job could read another's output,
script and parameters, and copy a file that HDFS denied to its submitter. The coordinator owned all output.

## Who changes the user

| Option | Result |
|---|---|
| A setuid helper that starts each executor as the user, as YARN does | Not built. It needs native code, and the JVM could start only once the user is known, which costs every small job a JVM start |
| A worker with ambient `CAP_SETUID` under its own account | Not built. A change between two non-root IDs keeps capabilities, and `capset` clears them for one thread only, while the JVM has a dozen |
| **A root worker whose pre-started executors call `setresuid`** | Kept. glibc applies the call to every thread, and leaving ID 0 clears all capabilities. `IsolationIT` reads them back for each thread |

The price is a root daemon that works next to files of users. Three rules keep that safe:

- Tasks write only in `tasks/`, where the daemon opens nothing. It renames a finished map output into its own directory, and then checks that it is a
  regular file of that user. Otherwise a symbolic link would make the shuffle server serve any file.
- Deleting a tree uses `SecureDirectoryStream`, so replacing a directory by a link during the deletion has no effect outside the tree.
- The job's directory stays root's, and an ACL admits the submitter. Mode 0711 would have exposed every file that the daemon creates with its umask,
  since the directory's name also appears in the staging path; a group would not do, because users can share their primary group.

## Executors of several users

Replacing an executor whenever its slot changes user would cost a JVM start and its compiled code for every task of two jobs that share a worker
fairly. `ExecutorPool` instead lets a worker have up to twice as many executors as slots, of which only as many as slots are busy, and keeps two
unassigned. An idle executor is told to release its buffers when a job that it cannot run gets a slot. A job's own heap size uses the same mechanism.

At first a full pool restored its spares by replacing the least recently used executor. Once tasks were verified by a second executor, a small job
needed three, and on a worker of two slots two users' jobs then replaced two executors each, every time. Only an executor that has been idle for a minute now yields to a spare.

## Delegation tokens

| Option | Result |
|---|---|
| One token for each job, logged with it | Not built. It must be renewed while the job is queued, cancelled after it, and puts a storage credential into the log and the workers' inventories. Executors would also open a new HDFS client for each job |
| **One token for each user and name service, in the leader's memory** | Kept. A worker asks for it while it has attempts of the job, and each request renews or replaces it if it is old |

A new leader issues new tokens, which workers [forward to running attempts](../bugs/attempt-outlives-token-forever.md). One map thus ran for 30 s after a failover, and committed in its first attempt.
Tokens are not cancelled, so a task can keep its own user's token for the rest of the renewal interval, a day by default. Cancelling them at a stop would break the attempts that outlive their leader.
The test runs with an 8 s renewal interval and a 16 s lifetime.

## The coordinator on a shared mount

It calls `setfsuid`, `setfsgid` and the raw `setgroups` around each storage call, as Samba and NFS servers do. A pool of threads that each keep one
user's IDs was the first plan, and is unsafe: completing a future there can start a carrier of virtual threads, which inherits the IDs.

## Cost

`bench/run compare tiny --peers none --cores 4 --runs 15 [--isolated-user nobody]`, on a loaded machine, so only the order of magnitude counts:

| | Median of 15, s | First job, s |
|---|---|---|
| Shared identity | 0.146, 0.162 | 1.11, 1.19 |
| Isolated | 0.154, 0.166 | 1.11, 1.12 |

Each job adds an account lookup, an ACL and one round trip for tokens on each worker. The two spare executors of each worker added 0.2 GB to it.
On HDFS, tasks also lose the legacy short-circuit reader and read local blocks through the DataNode.

The refusal of a log on HDFS without Kerberos was at first a side effect of resolving the state directory as the user, and a later change to that
check removed it unnoticed. It is now a step of its own, with `UnauthenticatedHdfsIT`.

Not tested: systemd itself (the test applies the units' capabilities with `setpriv`), NFS, HA name services and a KMS with delegation tokens.
