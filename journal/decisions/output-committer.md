# The commit behind `OutputCommitter`

**Problem.** The coordinator committed by itself. It renamed directories, compared inodes, waited for mounts and guessed the other URIs of a path, and its state machine spoke of tombstones and
displaced outputs. A table in a catalog has none of these, but needs the same sequence: stage, verify, log a decision, commit once, and report a failure only when no late request can commit.

| Option | Verdict |
|---|---|
| Emulate renames on an object store, below the existing code | A rename of many keys is not atomic, so readers would see a part of an output |
| One method, `commit(winners)`, that owns its retries and its recovery | Each implementation would repeat the sequence, and the decision must be in the coordinator's log before the commit |
| One method for each step of the state machine | Chosen. The sequence stays in `CommitSequence`, where the simulation covers it, and a committer has no state |
| A new `bytes` field in the log for all that a committer needs | Released logs have the identity, the mount and the displaced path in fields of their own, so there would be two encodings. The identity's field is now called `commit_handle`, with its number, and the whole plan is handed back |
| A result type for each method, which the coordinator converts | A second copy of each result. `StorageResult` moved to the table module instead |

The core no longer derives the aliases of a path: it passes the other jobs' outputs to `prepareOutput`. What a user must know about a replaced output arrives as a note in the result. It still reads the
staging URI, to track and sweep it, to name it in messages and to tell a backfill's tasks their run.

`finishStage` takes the planner as a callback. Planning reads the stage's result, and a loss that it finds must pass the same check of the mount as one that the committer finds. Otherwise an
absent mount would restart the pipeline.

Three things differ from before. A submission that may overwrite looks for the old output after it has pinned the input, not before, and finds the output's mount before, not after. A rerun that may
not overwrite omits that look-up. One message says "could not commit it to" for "could not rename it to". No time was measured.

## The sequential runner

It does not use the interface. It already shares the checks, the preparation and the renames with `DirectoryCommitter`: `OutputPathChecker`, `OutputPreparation` and `OutputCommit`. What remains of the committer
serves competing attempts and leaders, which one process lacks, and the runner's own part replaces the log with a watchdog and a swap marker. To write to a catalog, it would have to report its files
as winners of round 0 and call the interface.

`IcebergCommitter` is the second implementation; see [its decision](iceberg-commit.md).
