# TableScan

**Problem.** Six classes of the coordinator listed inputs, compared inodes and read the mount table themselves, and three classes of the command line listed inputs again.
An input on S3 or in an Iceberg table has neither inodes nor mounts, and would have needed a branch in each of them. The planners also named staging directories, so they knew the output's layout too.

**Decision.** `TableScan` has one user's rights, no state, and six methods. `DirectoryScan` implements it for `file:` and HDFS, and `TableScans.createScan` chooses it for the coordinator and the command line alike.
`JobPlanner` and `PipelinePlanner` turn a manifest into tasks for any scan. All that a scan knows about a job is in the logged `JobPlan`, so a successor needs nothing else.
The coordinator reads no mount or inode from it. Its retries ask only `PinnedInput.isAttachedPerNode`, which does no I/O, because the state machine decides them without a storage call.

| Method | Caller |
|---|---|
| `pinInputs` | Submission, each named input of a pipeline, a sequential run, the client's column check |
| `recordEvidence` | Submission. For directories it adds the digest, the mount points and their inodes |
| `pinStageResult` | A pipeline's next stage |
| `verifyRanges` | A worker reports a changed or absent file |
| `isUnchanged` | A repeated job ID |
| `restoreInput` | The restart of a pipeline that has finished a stage, whose splits the plan has dropped |

## Options

| Option | Outcome |
|---|---|
| Only `pinInputs`, with the coordinator comparing two listings | Rejected. Telling a deleted file from a missing mount needs the file system, and so does telling a redirected link from a new file. A table restores its input from a snapshot ID, without listing the present state |
| The scan returns a whole `JobPlan` | Rejected. Each implementation would repeat splits, reducer counts and stages, which must not depend on where the files are |
| One opaque `bytes` field in the log for the evidence | Rejected. Released logs have typed fields, which must stay readable, so there would be two encodings. A new kind of input adds its own fields to `JobPlan` |
| One version string in place of a file's ID, length and modification time | Rejected. The logged digest is defined on the three. The ID is already a string that is only compared, and splitting needs the length anyway |
| Partition values in the manifest | Not yet. A directory's values are a function of the path, which the readers evaluate. A list for each of a million files would cost heap and log space, and nothing would read it |
| The planners stay in the coordinator | Possible, since they use no file system. They moved because the directory's check of named inputs and its commit locate a stage's result as they do |

## How S3 and Iceberg map to it

This walk through their designs preceded both. As built, `IcebergScan` passes its merged listing to a `DirectoryScan`, and `bindRequest` gives it a job's catalogs.

| Step | S3 prefix | Iceberg table |
|---|---|---|
| `pinInputs` | Lists pages until two passes agree. `fileId` is the ETag. No blocks | Loads the table once, and plans one snapshot with the current schema. Data files never change, so `fileId` can be empty |
| `scope` | Stays empty: no job replaces a prefix | Stays empty: a snapshot is atomic |
| `recordEvidence` | The digest | The table's UUID, the snapshot and the schema, in new fields |
| A task's read | `ObjectStore` sends `fileId` as the condition of every range | The same, without a condition |
| `verifyRanges` | HEAD: 404 or 412 is a change, and 503 an outage | Fails if expiry has deleted a file |
| `isUnchanged` | Lists, and compares the digest | Compares the UUID, the snapshot and the schema. The digest alone would miss a new delete file |
| `restoreInput` | Lists, selects the pinned URIs, and compares the digest | Plans the logged snapshot again |
| `pinStageResult` | Lists the stage's prefix, and compares its digest | As for the store that holds the stage |

Besides the implementation, they need:

- A scan that routes each URI by its scheme and merges the manifests, returned by `TableScans.createScan`. A job may mix kinds, so each kind records and checks only its own files.
- For Iceberg, more data: delete files, partition values and field IDs in `InputFile` and `InputRange`, the snapshot in `InputManifest`, and the filter as a parameter of `pinInputs`. `JobPlanner.planTasks` is the one method that copies a file into a range.
  A pipeline pins its union and each named input by separate calls, so the named inputs must take the union's snapshot.
- For S3, a bucket as a quota key in `InputListings`, which keeps a silent name service from taking every listing slot.

**Behavior.** The log's fields and all messages are unchanged. A plan is built from the same storage calls.

**Test.** `DirectoryScanTest`, `InputMountsTest`, `NamedInputTest` and `JobComparatorTest`.
