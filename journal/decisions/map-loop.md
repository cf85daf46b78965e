# The map loop and the fold

## Problem

On Parquet the hourly rollup needed 336 ns an event, of which 111 built the record, ran `map` and encoded, and 134 hashed and folded. A hand-written loop needed 95 for the
whole job, and DuckDB 160 to 210. With a key of five components and six aggregates we needed twice DuckDB's CPU. The text rollup had lost 27% since 0.3.0.

Unless stated otherwise, figures are nanoseconds an event from async-profiler, for one `MapTask` at a time on `bench/cpu`'s data (a million events a file, 100,000 skewed campaigns). The machine was
shared and about half as fast as when idle, and whole runs varied by 15%. A step's own samples are therefore more reliable than totals. Zstandard, which did not change, took 27 to 31 ns in every run of the rollup.

## Design

- **The job's loop** still builds a record, calls `map` and encodes the key into a batch; escape analysis removes the objects. The encoding is the sort order and the input of the partition hash, so one
  form serves every key type, and there is no fallback for long or null components. Codecs read a `String`'s array and a `BigDecimal`'s long through `JdkFields`.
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
| Prefetching a large dictionary's bytes in the decoder (encoding the text, plus the prefetch) | Hourly | 43 | 17 |
| Copying an ASCII string's array by words: three short strings | Like wide, on other data | 161 | About 35 |
| Creating a large dictionary's strings for each row instead of caching them (creating, encoding and collecting) | Wide | 192 | 66 |
| One division for a timestamp instead of two | Hourly | 13 | 9 |
| Formatting decimals and dates without objects, in the reducer | Hourly; wide | 34; 69 | 19; 34 |
| Null checks before the line scanner's loops | Text rollup, for each line | 206 | 79 |

Not measured alone: checking a dictionary's spellings once, UTF-8 validation of a whole batch, varints and decimals without a loop, the reducer's fold in lanes (69 before and 20 after, but on different data),
formatting totals from their lanes, and the decoding of equally long texts.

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

- **Key words straight from the components**, without the encoding. By instruction counts it would save about 20 ns on the hourly rollup, and little on the wide one, where a third of the events start a row
  that must then be encoded. It needs a second key form in the partitioner, the verifier and the pending records.
- **One lane for a decimal.** Rows would shrink by a quarter, but `DECIMAL(38,18)` needs the second lane, so there would be two layouts.
- **Rewriting `BigDecimal.multiply` and `LocalDate.ofInstant`.** The product (40 bytes) and an `Optional` (16) are still allocated, because each may be a cached constant. The date takes 22 ns, and its epoch day 7.
- **Reusing the reader's buffers between tasks.** They are 22 bytes an event.
