# Another user's parts in a sticky directory stayed in staging

Found by a model testing the fixes to storage.

- **Symptom:** `--overwrite` of a directory of mode 1777 committed, and could not delete the old parts.
- **Cause:** The check for the right to delete ignored the sticky bit.
- **Fix:** On `file:`, it then requires the ownership of the directory or of every entry. HDFS has no such check, because a client cannot ask whether it is a superuser; that was not tried there.
- **Test:** `OutputCommitTest.refusesToReplaceAnotherUsersFilesInAStickyDirectory`.
- **Cost:** Such an overwrite is refused.
