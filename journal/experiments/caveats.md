# Caveats and contradictions in the manual

A model compared the manual of 0.3.0 with the five [guarantees](../../docs/guarantees.md) and with the design. It listed 25 places where the manual promised less, and 18 contradictions.
These verdicts come from reading the manual, the code and the bugs' files of 0.4.0. **Fixed** and **open** link to the bug. An **assumption** is a condition or a deliberate limit
that still holds, and links to where the manual states it.

## Weaker promises

| | Caveat | Verdict |
|---|---|---|
| 1 | Corruption can pass in input that has no checksum | Assumption: nothing can verify such [compressed text](../../docs/reference/text.md#compression), [Parquet pages](../../docs/reference/parquet.md#what-is-supported) or [HDFS files](../../docs/reference/file-systems.md#how-blocks-are-read) |
| 2 | Reconciliation does not check a fold's arithmetic, and the default sample misses a single nondeterministic record | Assumptions: [correct arithmetic](../../docs/formats.md#merged-output), and [deterministic functions](../../docs/recovery.md#verification) |
| 3 | The order of a `HashMap` with colliding keys, or of a Python `set`, can differ between runs | Assumption: such a job is nondeterministic in [Java](../../docs/api.md#determinism) or [Python](../../docs/python.md). Fixed for [mixed releases](../bugs/interpreter-upgrade-mixes-results.md), and for [`None`](../bugs/python-none-set-order-commits.md), which is open in streaming jobs |
| 4 | A second header in other case, or with a renamed column, is data. A row of `None`s for which Python's `map` raises is skipped, as are a W3C log's `#` lines | [Assumption](../../docs/reference/text.md#headers): a line that is a valid record is one, and skipped lines are counted. Fixed for [an earlier table](../bugs/first-table-skipped-as-title.md) and [names with digits](../bugs/column-name-with-digit.md) |
| 5 | As text, the cell `12.0` differs from JSON's `12.0`. A TSV field that is read by index keeps its quotes | The first is [fixed](../bugs/csv-float-id-is-second-key.md) by a refusal. The second is an [assumption](../../docs/reference/text.md#tsv): an index gives the raw field |
| 6 | Empty text in a partition reads back as null. A job without rows writes only `column_1` | The first is [fixed](../bugs/python-none-partition-fails.md). The second is fixed for declared columns, and [open](../bugs/empty-parquet-output-has-other-schema.md) without them |
| 7 | Rows need equal columns only with an option for the format, header or partitions | [Assumption](../../docs/reference/output.md#column-names): the default TSV has no schema, so `write(1, 2)` beside `write(1)` commits as written |
| 8 | Other files may be mapped before a missing column fails the job. In JSON it is a bad record | [Fixed, but open](../bugs/hdfs-maps-before-missing-column.md) at priority 9 or after 30 s. JSON is an [assumption](../../docs/reference/text.md#column-names): each object has its own members |
| 9 | A streaming command may leave 64 KiB unread | [Fixed](../bugs/streaming-small-input-unread.md). A command may still read nothing at all of such an input, as a generator does |
| 10 | `-0.0` and `0.0` are one key. Static fields start fresh in each task. `--sequential` keeps the JDK's registrations | Assumptions: the definitions of [keys](../../docs/api.md#keys-values-and-rows) and of [static state](../../docs/api.md#static-state) |
| 11 | A job can end in a third state, `UNKNOWN` | [Open](../bugs/unknown-outcome-after-restart.md), in fewer cases |
| 12 | A job can count as committed with no output at its path | [Fixed](../bugs/committed-state-without-output.md) without a decided commit. Otherwise something else removed it, against the assumption of [P2](../../docs/guarantees.md#p2-output-is-all-or-nothing) |
| 13 | Map-only, partitioned and `--unsorted-output` jobs do not write R sorted files. The commit needs an atomic rename and no other writer | Assumptions of [P2](../../docs/guarantees.md#p2-output-is-all-or-nothing) and of [that option](../../docs/streaming.md). The user asks for those layouts |
| 14 | Reattaching compares only metadata. `--detach` and `wait` do not check the output | [Fixed](../bugs/edited-output-reattaches.md), by a refusal where the coordinator cannot check the content. The rest is an assumption: those commands' [exit codes](../../docs/cli.md#exit-codes) |
| 15 | Right after a commit only one machine may be lost, and output is only as durable as its storage | Assumption of [P3](../../docs/guarantees.md#p3-committed-output-survives-any-later-worker-loss) |
| 16 | Committed reduces rerun after an upgrade, a lost file, or nondeterminism under `--verify off` | [Fixed](../bugs/upgrade-reruns-committed-reducers.md) for an upgrade that keeps the task code. Any other must rerun them, or one output would mix two engines. The others are assumptions of [P4](../../docs/guarantees.md#p4-a-coordinator-restart-reruns-no-committed-reduce-task); a lost file of a [stage](../bugs/pipeline-fails-on-lost-stage-file.md) or of [skipped records](../bugs/lost-bad-record-file-commits.md) now restarts the whole job |
| 17 | The old output stays hidden after a restore that lacks the job, or a machine's failure under `--sequential` | Assumption: no log remains to undo the swap, so [you move it back](../../docs/reference/commit.md#output). The rerun that ignored it is [fixed](../bugs/sequential-overwrite-crash-opens-table.md) |
| 18 | `--overwrite` drops quotas, storage policies, extended attributes, another user's ownership and earlier skipped records | Fixed for [policies](../bugs/hdfs-overwrite-lowers-replication.md), [skipped records](../bugs/overwrite-deletes-skipped-records.md) and directories' attributes. An ordinary user's quotas are [open](../bugs/overwrite-drops-hdfs-attributes.md). Owners and files' attributes are [assumptions](../../docs/reference/commit.md#replacing-an-output) |
| 19 | A plain copy of an HDFS state directory loses the latest batches. Reports are evicted, and timelines are lost in a failover | The copy is [fixed](../bugs/plain-copy-revives-revoked-token.md) by a refusal, except for [logs of 0.3.0](../bugs/plain-copy-of-idle-release-refused.md), and so is [needless eviction](../bugs/large-job-evicts-history.md). The rest is an assumption: [bounded retention](../../docs/reference/settings.md#limits-and-retention) |
| 20 | A job finishes only with a coordinator, storage, enough disk and a slot, and waits for them without a timeout | Assumption of [P5](../../docs/guarantees.md#p5-a-job-finishes-as-long-as-one-worker-stays-up). One wait that cannot end is [open](../bugs/corrupt-under-replicated-input-hangs.md) |
| 21 | The ninth external kill, or 50 disk faults over 30 minutes, spend attempts. Two failures for memory end a job | [Assumption](../../docs/reference/recovery.md#failures): a fault that follows one task so often is that task's |
| 22 | A job can fail without a failed task: for full storage, a lost artifact, two hung leaders, too many results, a lost stage file, or a new open file after an upgrade | Fixed for [a lost stage file](../bugs/pipeline-fails-on-lost-stage-file.md) and [false overflows](../bugs/small-output-fails-under-space-quota.md). The others are unchanged assumptions about [storage](../../docs/storage.md), [limits](../../docs/reference/settings.md#limits-and-retention) and [upgrades](../../docs/reference/upgrades.md#upgrading) |
| 23 | Backups are refused while I/O or slots are saturated. One bad link delays a shuffle. Erasure-coded reads never leave a slow DataNode | Fixed for a [very slow source](../bugs/very-slow-source-is-kept.md). The rest are unchanged limits of speed: [backups](../../docs/recovery.md#speculation), [links](../../README.md#limits), [reads](../../docs/reference/file-systems.md#how-blocks-are-read) |
| 24 | Isolation is no sandbox, a shared identity exposes all jobs' data, and staging may stay open to a group | Assumptions of the [security model](../../docs/security.md#users) and of [permissions](../../docs/reference/commit.md#permissions) |
| 25 | NFS, the systemd units, several racks and storage policies have not been run | Open, and [stated](../../README.md#limits). Two racks have since been run on one machine, and the copying of a storage policy has a test |

## Contradictions

| | Contradiction | Verdict |
|---|---|---|
| 1 | Disk faults spend no attempt, but do after 50 faults | Assumption, stated in [recovery.md](../../docs/reference/recovery.md#failures). The other pages now refer to it |
| 2 | There are two final states, but also `UNKNOWN` | [Open](../bugs/unknown-outcome-after-restart.md). The promise is unchanged |
| 3 | Exit code 1 means failed, but a committed job whose output is gone also gives it | Fixed in the [table](../../docs/cli.md#exit-codes). Code 0 would claim that the output exists |
| 4 | After exit code 3 one should wait or run again, but `UNKNOWN` is final and had no rule for a repeated ID | Fixed: the [table](../../docs/cli.md#repeating-a-job-id) has it |
| 5 | A missing column fails before any record is mapped, but other files may be mapped first | [Fixed, but open](../bugs/hdfs-maps-before-missing-column.md) at priority 9 or after 30 s |
| 6 | Each format gives the same rows, but `12.0` as text differs | [Fixed](../bugs/csv-float-id-is-second-key.md) for a job that mixes formats. Between jobs it is an [assumption](../../docs/reference/text.md#typed-columns): a cell is never rewritten |
| 7 | Output reads back equal, but an empty partition value becomes null | Fixed [for declared columns](../bugs/empty-partition-value-unreadable.md) and [without them](../bugs/python-none-partition-fails.md) |
| 8 | A task without rows always writes a file, but a partition has up to one for each task | Fixed in [output.md](../../docs/reference/output.md#column-names): without rows there is no partition to write to |
| 9 | Every port needs a credential, but the health routes need none | Assumption, now named in [security.md](../../docs/security.md) |
| 10 | A refusal names its limit, but oversized headers close the connection | Assumption: the JDK's HTTP server does that before any handler runs. The [limits](../../docs/reference/settings.md#limits-and-retention) say so |
| 11 | A pipeline's results outlive upgrades, but an upgrade reruns its stages | Fixed in [formats.md](../../docs/formats.md#result-files-of-a-pipeline). Stages rerun only [if the task code changes](../bugs/upgrade-reruns-committed-reducers.md) |
| 12 | A lost reduce file is recomputed, but a lost stage file fails a pipeline | [Fixed](../bugs/pipeline-fails-on-lost-stage-file.md) |
| 13 | Files are synced on two DataNodes, but on one at replication 1 | Assumption of [P3](../../docs/guarantees.md#p3-committed-output-survives-any-later-worker-loss), which now names it |
| 14 | Only part files are replaced, but `_SUCCESS`, `.crc` files and skipped records are deleted too | Skipped records are [fixed](../bugs/overwrite-deletes-skipped-records.md). The others are an [assumption](../../docs/reference/commit.md#replacing-an-output): they describe the old parts |
| 15 | The design reads `.NAME=VALUE` directories, but the manual only `_NAME=VALUE` | [Assumption](../../docs/reference/paths.md#input). The code follows the manual, and reports the name as skipped |
| 16 | A change of input during a job fails it, but files are compared only around each read | [P1](../../docs/guarantees.md#p1-committed-output-is-byte-identical-to-one-sequential-run) now links to the rule. A change after a file's last read cannot reach the output |
| 17 | The changelog gave `deadlineState` four values, not five, and said that a cancelled attempt frees its slot at once | [status.md](../../docs/status.md#status-and-deadlines) has the code's five values. The slot is [open](../bugs/cancelled-attempt-delays-own-job.md) for a blocked attempt |
| 18 | Earlier jars run without a rebuild, but one that compares `Text` with `String` is refused | [Assumption](../../docs/api.md#reading-a-line): that comparison is always false. The first statement is about 0.2.0, and 0.3.0 has the upgrade step |
