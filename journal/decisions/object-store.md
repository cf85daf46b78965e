# `ObjectStore`, the part of storage that needs no rename

**Problem.** Most methods of the file-system interface concern directories, renames, inodes, mounts or permissions, so an object store cannot implement it. Readers, task output, artifacts and task logs
all took that interface, and "not local" meant HDFS.

**Decision.** `ObjectStore` has the status, the listing, ranged reads of a pinned version, creation, put-if-absent and deletion. The file-system interface extends it. The coordinator gets its stores from a
`CoordinatorStorage`, which the command line creates. `ModuleBoundaryTest` enforces both. Code that relies on HDFS asks `isHdfs()`, and `isLocal()` only separates the kernel's paths from remote ones.

## Artifacts

Each leader has its own directory and moved its predecessors' artifacts there, so that a deposed leader's clean-up cannot delete them.

| Option | Verdict |
|---|---|
| One shared directory | Needs a conditional delete, and changes the released layout |
| Another interface, for artifacts | Each store would repeat the retention and the adoption |
| An `ObjectStore` that hides inline files | Their budget and their background copies depend on the artifacts' clean-up |
| `transferFile`, which a rename and a copy both satisfy | Chosen. The successor only needs a file of its own, and a source that remains is deleted with its directory |

`createMarker` and `createPrivateDirectory` replace the two uses of directories. Inline files stay a hint, whose default is an ordinary file. `FlatStateDirectoryTest` runs artifacts and task logs on flat keys,
with a transfer that copies.

One call differs from before: on `file:`, adoption now links and unlinks, as an upload does, so it keeps a leader's own file instead of replacing it. On HDFS it always did. No time was measured.

[S3 input](s3-input.md) describes the implementation for S3.

**Still on a file system.** A task that writes a partition of a directory compares it with the table, through announcements and canonical paths (`SchemaCheck`, `BackfillTable`). The sequential runner
creates and renames its directories itself.
