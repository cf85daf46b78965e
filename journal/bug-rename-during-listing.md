# A file that was renamed during the listing was left out

Found by a model testing storage. Log rotation dropped one of 5,000 files, and the job committed.

**Cause.** `FileStorage` took a name that vanished between `readdir` and `stat` for a deletion. More generally, no listing is
atomic: `readdir` itself, HDFS's pages, and the walk from one directory to the next can each miss a file that moves.

**Fix.** `FileStorage` reads the names again if one has vanished. `StableListing` compares every directory's modification time
before and after the whole listing, and repeats the listing if one differs or is within a clock tick of the present. Once a file
was seen to disappear, [more listings are needed](bug-deletion-refuses-growing-input.md), and the input is refused if files keep disappearing.

**Rejected.** Always requiring unchanged directories would refuse a directory that receives files all the time. It is accepted
after four listings of which each holds the files of the one before, so a file is missed only if it is renamed during all four and
escapes each.

A stress test moved two files between two local directories without a pause, and one accepted listing lacked both: reading a directory
again until nothing vanishes favors the moments at which the files are elsewhere. A vanished name now counts as a disappearance too
(`InputListerTest.refusesAnInputWhoseFileEscapesEveryListing`).

A file could still escape all four listings unseen. From the third listing on, `RenameWatcher` therefore watches local directories with inotify, and a listing during which an input was
renamed does not count. Java's `WatchService` would not do: it delivers events late, and does not say whether an entry was a directory.

**Test.** `InputListerTest.findsAFileThatMovesIntoADirectoryThatWasAlreadyListed`, `acceptsADirectoryInWhichFilesKeepArriving`,
`refusesADirectoryInWhichFilesKeepBeingRenamed` and `refusesAnInputWhoseFileIsNeverSeen`.

**Cost.** One more status call for each directory, and four listings of an input in which files keep arriving. Not timed.

**Open.** HDFS shows its edit log only to a superuser, NFS reports no remote change, and inotify has limits. There, a file that moves to and fro leaves only new
modification times of directories, as a writer's temporary file does. `InputListerTest.refusesAnInputWhoseFileIsNeverSeenOnRemoteStorage` imitates that, and is expected to fail.

No client can refuse that input and still accept a directory with writers. Take one history in which a file moves from the directory that is listed next to the one that was just listed, and back, and another
without that file, in which a writer creates and deletes a temporary file in both directories at the same moments. Every listing and every status is the same in both, and the second input is complete.
HDFS's count of files would differ, but it is no atomic count either: the NameNode releases its lock after `dfs.content-summary.limit` entries, and the writer's temporary file can raise it by the same one. More listings only make the coincidence longer.
