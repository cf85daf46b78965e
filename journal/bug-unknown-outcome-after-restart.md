# A job ends UNKNOWN although the log is intact (partly open)

Found by a model testing the commit path. The output's parent was deleted while the coordinator was down.

**Fixed.** A job whose staging directory has only lost its content now fails, because the clean-up after a commit renames that directory first
(`StagingDirectoryTest#failsAJobWhoseStagingDirectoryWasEmptied`). One whose [file system is unmounted](bug-coordinator-before-mount-ends-jobs.md) waits. No cost.

**Open.** With the whole directory gone, two histories leave the same log and the same storage. In one, a running job's directory was deleted. In the other, the job committed, its output was
consumed, and the state directory was rolled back. Reporting the second as failed would invite a second billing run.

| Evidence considered | Why it fails |
|---|---|
| The inode and birth time of the log's files | They reveal a copy, but not a snapshot's rollback or `rsync` in place |
| A receipt beside the output | It is deleted with the parent |
| A worker that still holds the job | It may have been down during the commit |

The expected failure is `RestoredLogTest#failsAJobWhoseStagingDirectoryWasDeletedIfTheLogWasNotRestored`.
