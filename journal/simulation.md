# The deterministic simulation

## Running blocking code

The log and commit are plain blocking sequences of storage calls, and their bugs lie between those calls. Options:

| Option | Verdict |
|---|---|
| Treat each operation as atomic | Misses a paused leader halfway through a commit |
| Rewrite them as step machines | Harder production code, for the sake of a test |
| One real thread each, handing over a lock | A kernel context switch at every storage call |
| The JDK's internal continuations | Chosen; needs one `--add-exports` in tests |

A seed costs about 7 ms of CPU on a loaded machine, with a flat profile. On average it has 2.5 jobs, 35 attempts, 3.4
elections and 5.6 compactions. Each kind of fault is switched off in about half of the seeds, so that none hides another.
Standbys take over at random here; the server's own takeover policy and threads are covered by `CoordinatorServerTest`.

## Bugs found

| Frequency | Invariant | Cause | Fix |
|---|---|---|---|
| 1 in 33,000 | P5 | With every shuffle route cut, a map that was rerun beside its stuck reducer got a backup elsewhere, which won and cancelled it, forever | Such reruns get no backup |
| 1 in 33,000 | Files are reclaimed | A deposed leader created the staging directory again after the job had committed, and its workers filled it | A log write between creating it and the first task. An empty directory can still remain. |

## Planted bugs

One at a time, against seeds 1 to 2,999. Seed numbers change with the code.

| Bug | Caught by | First seed |
|---|---|---|
| A leader that loses an index carries on | `LOG_IS_LINEAR` | 5 |
| No sync after finding one's own batch behind a lost reply | `LOG_IS_LINEAR` | 2,714 (the only one) |
| Compaction drops the records written during the snapshot | `RECOVERY_IS_EXACT` | 5 |
| Replay ignores reduce winners | `S3`, `RECOVERY_IS_EXACT`, `P4` | 8, 19, 27 |
| Publish before the decision is durable | `P2` | 65 |
| Recovery judges by whether the output path exists | `P2` | 302 |
| Assembly does not check lengths | `P2` | 19 |
| Failure is reported without the tombstone | **Nothing at first**; then `P2` | 4 |
| Assembly takes a revoked attempt's file from an earlier round | `S3`, `S1` | 99, 1,523 |
| A second winner is accepted from a worker's inventory | `S3` | 85 |
| A reducer's map fingerprint is not checked | `S1` | 299 |
| A new map version does not revoke finished reducers | `S1` | 19 |
| Replies do not wait for the log | `P3` | 217 |
| A worker's fault spends the task's retry limit | `P5` | 29 |

The missing tombstone does harm only if the output path is occupied and freed again, and a paused leader resumes in the few
milliseconds before staging is deleted. Instead of waiting for that coincidence, the checker now asserts its precondition: when
an outcome becomes durable, the decided directory can no longer be published.
