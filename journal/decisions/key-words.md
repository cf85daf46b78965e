# Vectors and key words

## Problem

After [the generated fold](map-loop.md), a rollup with six keys needed 112 ns an event against DuckDB's 38: 22 to create the record, 31 to emit and encode it, and 28 to turn the encoded key back into words and fold it.
The hourly rollup spent 113 of its 230 ns in the same steps, and the wide one 374 of 790.

Figures are nanoseconds an event on a shared Intel Xeon VM, for `bench/cpu`'s data. Unless stated otherwise they are medians of map tasks of four million events in one warm JVM, with the variants running at the same time.
The machine's speed varied twofold, so **only figures of one row are comparable.**

## Design

- **`RowVectors`** copies each column of a batch into one `long[]`, so generated code reads a value at a constant distance from its row. A column that cannot supply a vector for some batch, such as a decimal of more than 64 bits or a
  required column with a null, is read by its getters. That branch has a profile for each column. A dictionary's `String` or enum constant is created once.
- **`KeyPacker`** is generated for each key type, and packs the components into words in registers. A text's word is its range in a `TextDictionary`, whose array is only appended to. A `String` has that word if it is the very object of
  the current row's entry. So no row reads a text's bytes.
- **A key without words is encoded**, record by record: a text from a plain page or a literal, one above 255 bytes, a list. Both forms share the table, distinguished by one bit, and the sort folds a key that has both.
  Equal words prove equal keys, and nothing relies on the converse.
- **A dictionary that a key uses absorbs those of the split's later row groups and files**, so words outlast a row group. When it is full, the table forgets its keys.
- **`--sequential`** binds no vector and packs no key. `PackedKeysTest` compares with it, and `RandomParquetTest` with plain Java.

## Three designs

| Design | Six keys | Hourly | Wide |
|---|---|---|---|
| 1. `emit` looks its words up in a cache of table rows, and encodes the key on a miss | 103 to 72 | 199 to 199 | 423 to 540 |
| 2. `emit` only stores words. Loops over the batch look them up in that cache (4 MB), and encode the misses from their words | 98 to 42 | 184 to 148 | 489 to 499 |
| 3. The words are the table's keys, within one row group | 66 to 36 | 159 to 151 | 426 to 464 |
| **3, with dictionaries that absorb later ones** | 68 to 39 | 165 to 132 | 510 to 451 |
| The same, with all changes below | 78 to 42 | 133 to 116 | 479 to 416 |

Each cell compares the earlier code with that design. All have the vectors.

I expected the processor to overlap the cache misses of design 1, because a row takes only 200 instructions. It did not: the look-up took 62 ns on the hourly rollup and 141 on the wide one, against 7 and 11 in a loop of its own.
Design 2 pays for two tables whenever a key is new, which a third of the wide rollup's are; with 16 MB it gave 139 and 483. Design 3 first lost what it gained in the sort, which folded each key once for each of four row groups.

## Each change alone

From the samples of a step in two profiles, so these are less exact.

| Change | Job | Before | After |
|---|---|---|---|
| Bound vectors: creating the record | Six keys; wide | 22; 102 | 9; 41, and 16 to bind |
| Words in place of the encoding: `emit` | Six keys; hourly; wide | 31; 25; 92 | 10; 9; 50 |
| No loading of words from encoded keys | Six keys; hourly | 15; 12 | 2; 5 |
| No prefetching of a dictionary's bytes for each row | Hourly | 9 | 3 |
| Unpacking indexes and reading the dictionary in one loop | Six keys | 11 | 7 |
| A table of days in place of `LocalDate.ofInstant` | Wide | 25 | 9 |
| Absorbing a dictionary of 70,000 texts, a new cost; then with prefetching and a better hash | Hourly | 14 | 6 |
| Pooled page buffers, one multiplication for a hash, and no prefetch of a row of one cache line, together | Hourly, whole task | 124 | 116 |

## The first job

With 12 threads, code that falls back to the profiling tier costs many times its usual time, because they [share its counters](shared-executor.md#threads-in-profiled-code-contend).

| Cause | Cost in one first job | Remedy |
|---|---|---|
| The warm-up had no dictionary of equally long texts, so their decoder was deoptimized | 2.7 CPU s | It has one, with nulls, dates, a second file and a predicate |
| A job's own code had the branch for an entry's first conversion, which its profile had not seen when a second task began | The wide rollup's `map` was compiled twice | The branch is in shared code |
| With six keys the fold's loop never left at a difference | It was compiled twice | A difference ends every chunk |
| The first row group without excluded rows | The job's loop was compiled twice | The loop always reads an array of rows |
| The coordinator's C2 inlined without limit into one stage of a stream | 0.9 CPU s | A node limit for the JDK's methods |
| The fold's loop was compiled before its callee had a profile, and called each operation | 10 ns instead of 7 | Directives inline them |
| The gate opened after 75 ms, before the job's loop was compiled | Six keys: 8.5 and 8.5 CPU s, then 6.6 and 6.9. Hourly: no change | It stays closed for 175 ms |

## Results

`bench/cpu/compare.py` on 12 cores and 100 million events, while the machine's other cores were busy: CPU seconds of a first job, with every output equal to DuckDB's. **Every target is missed.**
The new build also has other changes of the shuffle. The first comparison precedes the longer gate.

| Work | Alternating: DuckDB; before; after | Three later runs: DuckDB; after | To DuckDB, CPU and wall time |
|---|---|---|---|
| Hourly | 22.0; 25.4; 24.8 | 25.3 to 25.8; 25.0 to 25.8 | 0.98 and 1.12 |
| Wide, two runs | 75.0, 78.6; 85.7, 90.8; 77.2, 81.4 | | 1.03 and 1.08 |
| Six keys | 3.6; 12.4; 8.6 | 3.5 to 3.9; 6.2 to 7.8 | 2.2 and 3.0 |
| One hour | 1.9; 7.7; 5.4 | 1.5 to 2.2; 5.9 to 6.2 | 3.0 and 3.7 |

The hourly rollup's first job keeps little of the warm gain: repeated, it took 0.85 of DuckDB's CPU, and its loop 15 to 25 ns less. The coordinator and the worker take 1.1 to 1.5 s of each job.

## One table for folds and lists

Jobs without aggregates had a set-associative table of their own. They now list their values by the rows of the fold's table, which saves 300 lines. When the index grows, a key's later row replaces its earlier one, so values keep their order.

| Map task, for each line or word | Own table | **The fold's table** | No grouping, only the sort |
|---|---|---|---|
| `BillingRollupPlain` | 453 | 463 | 473 |
| `WordCount` on 100,000 Zipf words | 263 | 238 | 386 |
| `WordCount` on logs, whose words seldom repeat | 7,090 | 7,857 | 7,812 |

## What failed

- **A branch-free calendar algorithm** for dates took 21 ns, as the JDK's does.
- **Batches of 256 or 512 rows**, to stay in the L1 cache: within the noise.
- **Interning strings by their hash**, which would give literals words too: 73 ns for three strings, in dependent cache misses.

## What remains

The loop for six keys is 195 instructions a row, about half of them C2's spills, range checks and class checks, and the fold 55. DuckDB's whole query takes less time than that loop and the decoding.
Reaching it would take a `map` that runs on whole vectors. A computed or literal text has no word.
