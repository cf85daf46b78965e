# Do the vector reader, joins, Python's aggregates and the new formats give right answers?

A model that wrote none of this code read each change, and then aimed generated inputs at its edge cases. The references were plain Python, DuckDB and pyarrow.
Jobs ran on one worker with three slots; the ORC and mixed-format runs used `--sequential`. A comparison covered every row.

## Found and fixed

| Wrong result | Cause | Test |
|---|---|---|
| After a partition column was renamed, an `Optional` with `aliases` was empty in the older directories, and `--where` dropped their rows | Directories were matched by the first name alone | `ColumnOptionsTest#readsAPartitionDirectoryByItsAlias` |
| `--where` on an alias dropped the rows of files that have the new name | The predicate took the aliases only of a column that it named by its first name | Both tests of `ColumnOptionsTest` |
| `millrace diff` called a row unchanged if its changed column was only in a smaller file, or in JSON rows after the first 100 | It sampled one file of each directory. It now samples every file, and a task refuses an unknown JSON member | `DiffTest#comparesAColumnOfOneFileAndRefusesAMemberAfterTheFirstRows` |
| `--overwrite` accepted a user's `202701_15.csv` as a file to delete | The pattern of Hive's `000000_0` took any six digits | `OutputNamingTest` |

The first and third were found by reading. The diff's new setting passed its sequential test, but the coordinator refused the key: only a run on a cluster shows that.

## Matched the reference

| Area | Input and jobs |
|---|---|
| Parquet vectors and key words | 67,247 rows in 24 files with shuffled and absent columns, six integer types, decimals of 9 to 38 digits and three scales, three time units, 0 to 100% nulls, dictionaries that fall back to plain pages, texts of 0 to 300 bytes with NUL, and partition directories. Eight key types, with optional records, substrings, texts from alternating columns, and records kept across files. Whole, and in 200 KiB splits with `--where` |
| Large dictionaries, spills | 1.5 million rows of pyarrow and DuckDB in one split with `--task-memory 64m`: a million keys, sums beyond 64 bits, mixed scales, copied and uncopied texts in one key, bad records after two emits, 5,000 emits for a row, `@GroupBy`, a key with `compareTo`, and the order of listed values |
| Wide records | 70 optional columns, with a key on both sides of the 64th |
| Stage results, left joins | Texts kept in a list, a field or a map, or passed to a lookup; `KeyValue`, decimal keys of different scales, a self-join, an empty left source, the order of both sides' values |
| Iceberg | Position and equality deletes with null keys, under the same pipeline and under `map_batch` |
| Python | Six key columns and nine aggregates, with `None`, 38 digits, sliced and dictionary arrays, and `--where`. A job that changes modules, the environment and the decimal context saw a fresh state in each of 28 maps |
| Avro | A writer in plain Python: empty blocks, negative array counts, skipped unions, both decimal forms, 16 KiB splits. Six kinds of truncation or damage, in 4 KiB splits, each failed the job |
| ORC | The 24 files above in versions 0.11 and 0.12; maps, nanoseconds, and 38 digits; the Java writer in three zones around changes of daylight saving time |
| Aliases, epoch units, JSON | Nested aliases, optional and listed epoch numbers in Avro, ORC, Parquet and JSON with varying order, spaces and escapes, with and without `--where` |
| Receipts | Both runs' inputs and checksums after an overwrite |

The Java ORC writer's 1969-12-31 23:59:59.5 is 1970-01-01 00:00:00.5 for pyarrow too, so the file has lost that second.

## Not tried

Faults during these jobs, HDFS and S3, deletion vectors, Avro's Snappy, Zstandard and bzip2, the Julian calendar, and a Bloom filter at its size limit.
`diff` prints the partition values of text without a header with their `%` escapes.
