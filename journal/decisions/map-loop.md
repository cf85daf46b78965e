# The map loop and the fold

## Problem

On Parquet the hourly rollup needed 336 ns an event, of which 111 built the record, ran `map` and encoded, and 134 hashed and folded. A hand-written loop needed 95 for the
whole job, and DuckDB 160 to 210. With a key of five components and six aggregates we needed twice DuckDB's CPU. The text rollup had lost 27% since 0.3.0.

Unless stated otherwise, figures are nanoseconds an event from async-profiler, for one `MapTask` at a time on `bench/cpu`'s data (a million events a file, 100,000 skewed campaigns). The machine was
shared and about half as fast as when idle, and whole runs varied by 15%. A step's own samples are therefore more reliable than totals. Zstandard, which did not change, took 27 to 31 ns in every run of the rollup.

## Design

- **The job's loop** builds a record, calls `map` and stores the key and the value in a batch; escape analysis removes the objects. A key is stored [as words](key-words.md) if it has them, and is otherwise encoded.
  Codecs read a `String`'s array and a `BigDecimal`'s long through `JdkFields`.
- **`KeyWords`** turns 256 encoded keys into columns of zero-padded words. The width follows the data, up to 64 bytes. Longer keys are also compared with their sort entry.
- **`AggregateTable`** is one `long[]` of rows (lanes, then key words) with an `int[]` index. Hashing, finding, prefetching and comparing are each a loop over one column. Only a key that differs
  from the row in its first slot is looked up alone. The index may forget keys, since the sort folds duplicates, so collisions cannot make it slow.
- **`LaneFolder`** is generated for each list of aggregates, and shared by jobs. It folds, encodes and decodes, in maps, reducers and the worker's merges. A decimal has two lanes: 120 bits and the scale.
  A sum that does not fit starts another row, and `ValueAggregator` folds what remains with `BigDecimal`.
- **`--sequential`** marks its tasks as the reference. They use no lanes, no folder, no table and no private field of the JDK. They share the scalar encoders and the row formatter, which `RandomSchemaTest` compares with plain Java.

## Each change alone

| Change | Job | Before | After |
|---|---|---|---|
| A generated folder with two-lane decimals, in the old paged table: hash and fold | Hourly rollup, on other data | 146 | About 100, on this data |
| Loops specialized for the key's width, fused, on the paged table | Hourly rollup | 99 | 88 |
| A flat table with a loop for each column, in place of those | Hourly rollup; six keys | 88; 35 | 66; 27 |
| Loading words and hashing them in separate loops, the second vectorized | Hourly; wide | 15; 30 | 9; 18 |
| Prefetching one cache line in each pass instead of three | Hourly; wide | 26; 44 | 12; 46 |
| Rows that start at a cache line (comparing keys) | Hourly; wide | 14; 23 | 4; 10 |
| Prefetching a large dictionary's bytes in the decoder (encoding the text, plus the prefetch) | Hourly | 43 | 17 |
| Copying an ASCII string's array by words: three short strings | Like wide, on other data | 161 | About 35 |
| Creating a large dictionary's strings for each row instead of caching them (creating, encoding and collecting) | Wide | 192 | 66 |
| One division for a timestamp instead of two | Hourly | 13 | 9 |
| Formatting decimals and dates without objects, in the reducer | Hourly; wide | 34; 69 | 19; 34 |
| Null checks before the line scanner's loops | Text rollup, for each line | 206 | 79 |

Not measured alone: checking a dictionary's spellings once, UTF-8 validation of a whole batch, varints and decimals without a loop, the reducer's fold in lanes (69 before and 20 after, but on different data),
formatting totals from their lanes, the decoding of equally long texts, and computing their ranges in a dictionary.

## Results

These and the steps above precede [key words](key-words.md).

`bench/cpu/compare.py` on four cores of the shared machine: CPU seconds of a first job, as the median and range, with every output equal to DuckDB's. **The target of 0.75x is missed.**
The new builds also have the shared executor and the new sort, so these figures do not isolate the map loop.

| Work | DuckDB | Before | After | To DuckDB | Repeated job, to DuckDB |
|---|---|---|---|---|---|
| Hourly, 25M events | 8.2 (8.2 to 8.3) | 27.9 (27.8 to 28.4) | 14.1 (13.7 to 14.2) | 1.71 | |
| Wide, 25M | 20.7 (18.7 to 20.8) | 51.3 (44.4 to 53.8) | 28.7 (24.6 to 29.1) | 1.39 | |
| Six keys, 25M | 0.96 (0.77 to 0.99) | 10.7 (8.6 to 11.4) | 4.9 (4.7 to 5.4) | 5.07 | |
| Hourly, 100M, two runs | 26.3 (25.8 to 26.9) | | 32.3 (31.7 to 32.8) | 1.22 | 1.07 |
| Wide, 100M, two runs | 73.1 (71.8 to 74.4) | | 82.8 (78.9 to 86.8) | 1.13 | 1.01 |
| Hourly, 100M, with aligned rows and computed ranges, while the machine's load fell | 14.7 (14.0 to 22.3) | | 22.1 (19.1 to 25.5) | 1.51 | 1.20 |

The executors of a warm text rollup of 1 GB took 2.8 to 3.0 CPU s, against 3.4 to 3.8 before. It was not compared with 0.3.0.

In the last row's repeated job, 177 ns an event remain: 50 for the record, `map` and encoding, 45 for the table, 22 for Zstandard, 21 for decoding, 12 for sorting and writing, and 16 for reducing.
The job's loop is about 400 instructions. A first job adds about 4 CPU s, more than half of it in the compilers.

## Why the text rollup had slowed down

`-XX:-UseLoopPredicate`, which avoids [a compiler fault](../bugs/short-array-read-out-of-bounds.md), leaves an array's *null* check in the loop. C2 then neither removes range checks nor vectorizes.
Matching one byte value in a 219-byte line took 35 ns instead of 10, and with the ASCII check 75 instead of 11. One `Objects.requireNonNull` before the loop restores both: `Loops.hoistNullCheck`.
It did not measurably speed up loops that cannot be vectorized.

## What failed

- **One fused loop for each key width**, as a hidden copy of a template with constant fields. I had estimated 90 instructions a record; C2 emitted 270, half of them spills around the range checks of `VarHandle`s.
  Even a loop over five arrays spills. Loops over two or three do not.
- **Testing hash tags and a second slot without branches** while finding rows: 22 ns instead of 7. The longer loop overlaps fewer cache misses. Tags now serve only the look-up of single keys.
- **Caching every string of a dictionary.** A string that is in no processor cache costs three misses, and the survivors cost 45 ns of collection.

## Not built

- **One lane for a decimal.** Rows would shrink by a quarter, but `DECIMAL(38,18)` needs the second lane, so there would be two layouts.
- **Rewriting `BigDecimal.multiply`.** The product (40 bytes) and an `Optional` (16) are still allocated, because each may be a cached constant.
- **JSON lines in one pass.** One profiled run on four cores of a busy machine, 6 million events: 14.7 CPU s for a first job and 9.1 repeated, against DuckDB's 8.2. Of the repeated job, `JsonParser` takes 23%,
  matching names to columns 14%, and indexing lines and quotes 12%. Comparing the bytes between values with those of the previous line could replace much of the first two, but the first job also spends 26% in the compilers.
