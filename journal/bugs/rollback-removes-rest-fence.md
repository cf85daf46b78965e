# A rollback lets an aborted commit into a format 1 table of a REST catalog

Found by a model reviewing the Iceberg commit.

- **Symptom:** A commit request is delayed, the job is aborted and reported as not committed, and someone rolls the table back to the request's parent snapshot. The request then succeeds. The table has the job's rows, or names files that the clean-up has deleted.
- **Cause:** [The fence](../decisions/iceberg-commit.md) is an empty snapshot, and a REST request requires only the table's UUID and the snapshot ID of its main branch, which the rollback restores.
- **Not affected:** In formats 2 and 3, the reference server's handler refuses the request's sequence number, which the fence has used. By reading, it skips that check for a table's first snapshot, but no rollback empties a table. An SQLite catalog compares the metadata file's location, which never repeats.
- **Fix:** A job for such a table is refused at submission. The library's client derives the requirements, and none of them covers a format 1 table's history.
- **Test:** `RestFenceTest`. It calls the server's handler without HTTP.
- **Cost:** Users must upgrade such a table to format 2 before they write to it.
