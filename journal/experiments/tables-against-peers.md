# Iceberg, S3 and `--where` against other engines

A model that had written none of this code tried it on `cluster start --storage s3`: two coordinators, three workers, the log on SeaweedFS and an SQLite catalog.
Spark 4.1.4 wrote the input tables and exported their rows, DuckDB 1.5.1 computed the expected results from those, and pyiceberg 0.11.1 and Spark read the output. Rows were compared as multisets.

## Found and fixed

| Fault | Effect | Test |
|---|---|---|
| The library prunes an equality delete file by the bounds of all its columns, not only of its key, unless the scan ignores residuals | With `--where`, a deleted row counted, if the delete file's other columns differed from the row's. Found by reading | `IcebergScanTest.keepsAnEqualityDeleteWhoseOtherColumnsThePredicateExcludes` |
| No task ran if every file was pruned, and the client does not check S3 | A misspelled column committed an empty output, also from the command line | `PredicateRulesTest.aTaskChecksThePredicateIfEveryFileIsPruned`, and `IcebergScanTest` for several tables |
| A stored column contradicted its directory | See [the rule](../decisions/where.md). DuckDB selected by the directory and also returned its value | `PredicateRulesTest.selectsByDirectoriesWithAndWithoutPruning` |
| A denied table marker counted as absent | A key for `TABLE/data/*` would read superseded files. Refusing every denial would refuse every key that is limited to a prefix, so only the roots of the usual layouts count, and [Hudi's names do too](../bugs/denied-marker-hides-table.md). The policy is imitated | `TableFormatsTest.refusesADeniedMarkerOnlyAtTheRootOfATablesLayout` |
| Only selected JSON rows showed a job's columns, and the client checked local and remote files apart | Valid jobs were refused | `PredicateRulesTest` |
| Columns were compared with the table by the first task that wrote | A mismatch cost the map phase | `IcebergIT`, `IcebergCommitterTest` |

## No difference found

| Trial | Cases |
|---|---|
| Reading | Formats 1, 2 (860,505 live rows) and 3; three partition specs in each; promoted integer, decimal and float columns; a renamed column whose name was reused; position deletes and vectors; equality deletes with nulls, on decimals, floats and both timestamps, none of which the job read. 17 pairs of a table and a predicate |
| Python jobs | `--append`, `--overwrite=partitions` and `--overwrite-where` on formats 1 and 2, partitioned by null, empty and non-ASCII texts, days before 1970 and truncated negative decimals. Spark's transforms gave the stored partition values |
| `Dedup.java` under faults | Three appends, each repeated with its ID, gave three snapshots. Both kinds of overwrite kept the other days, also on evolved specs. Beside pyiceberg's appends, `--overwrite=all` failed and changed nothing, and an append and an overwrite of another partition committed |

The faults were kills and pauses of workers and of the leader. Before a leader's fault, the catalog was locked until a commit had been decided. Two complete runs had only eight faults, four of them during a commit, so the simulation remains the stronger evidence.

## The commit against its five steps

The review found no fault. The output's base is pinned before the input's snapshot, so a job that rewrites its own input cannot drop a commit that it has not read.
Of two jobs that append to a missing table, the second fails. If someone rolls a format 1 table of a REST catalog back past a fence while the fenced request is still in flight, [that request can succeed](../bugs/rollback-removes-rest-fence.md), so output to such a table is refused.

Only the client refuses a literal that fits no value of an untyped column. Over HTTP, each row whose selection depends on it is a bad record, so an output is empty only if the rest of the predicate excludes every row, or if the job may skip them all (`PredicateRulesTest.aLiteralOfTheWrongTypeMakesBadRecordsWithoutTheClientsCheck`).

Not tried: a REST catalog under these faults, Flink's delete files, a server with real prefix policies, and a compaction during a job.
