# Avro and ORC input

**Problem.** A team whose logs land as Avro or ORC needed Spark to feed Millrace.

| Option | Outcome |
|---|---|
| Columns of their own for each format | Rejected: conversions, spellings, calendars and predicates would exist three times, and could differ |
| Shred rows into Parquet's levels | Rejected: more code than the next option, and slower |
| Describe the file by a Parquet schema, and let the library fill vectors that Parquet's columns adopt | Chosen. One binder and one set of conversions serve all three formats |

Avro's `DatumReader` decodes straight into those vectors and skips unread fields, so no record object exists.

What the libraries do silently, and the reader therefore checks:

| Library | Behavior |
|---|---|
| Avro | `hasNext` returns false both for a truncated block and for an empty one in mid-file |
| ORC | Concatenated files are read as one of them. Without a key, encrypted columns are masked. The events of Hive ACID are unwrapped |
| ORC | -3.499999 s, as pyarrow writes it, is read as -4.499999 s. The first fixture found that. -0.5 s, as Spark writes it, is read as 0.5 s, and the file cannot show it |

The [times](../../docs/performance.md#avro-and-orc) are those of the first version, without tuning. An earlier series on the same 4 cores gave 7.6 to 8.1 s for a first job on the large ORC input,
and 11.7 to 15.1 s on the Avro one, with one repeated job of 10.4 s. Not tried: ORC's dictionaries and statistics, and timestamps as one word, which the generated loop would read directly.
