# Declared aggregates

## Problem

`SumJob` could add only longs, and its `sumWidth` was known to 20 files. People bill in decimals and want a highest price beside a
total, which meant a job with `reduce` that shuffles every record. The worker, which loads no user class, could not fold either.

## Design

[map-loop.md](map-loop.md) later gave a decimal two lanes, and made reducers fold in lanes too.

`Aggregates` is a list of (operator, type) that the client puts into the job's settings. A value has two forms:

- **Lanes**, in the map's hash table: 1 long for an integer or a double, 2 for an instant, 3 for a decimal (128 bits and the scale).
  A fold that does not fit starts another entry for the key, as a long's overflow already did. A new entry copies the minima and
  maxima of the record that creates it and zeroes its sums, so no column needs an identity element. If column 3 overflows after
  columns 1 and 2 were added, their addends are zeroed in the batch and the record is folded again, which is harmless for a minimum.
- **Encoded**, everywhere else, folded by `ValueAggregator` with `BigDecimal` and 128-bit integers. A value without a lane form (text, or
  more than 127 bits) spills the table and turns the rest of that map into sort-then-fold.

Only the map's collector takes lanes, so `--sequential` shares none of that code and checks it.

| Option | Why not |
|---|---|
| 64-bit decimal lanes | Spark's default `DECIMAL(38,18)` exceeds a long at 9.23, so nearly every record would start an entry |
| Partial sums in the ordinary value encoding, with an escape for 128 bits | Built first, and it saves one encoding. But it changes the digest of every map, so a job resumed from 0.1.0 would rerun its committed reducers. The varints stayed, and decimal values kept their bytes for the same reason |
| Any scale | `1e999999999 + 1` allocates hundreds of megabytes, in the worker daemon too. The limit is 1,000 |

## Measurements

All on a loaded machine (load 50 to 150 on 32 cores), as task time, so differences below 10% mean little.

`Billing.java` on 16 million Parquet rows with 20,000 skewed campaigns. The decimal run's rows, unrounded, equal DuckDB's.

| Price column | Map, s | Reduce, s |
|---|---|---|
| `long`, summed and maximized | 2.5, 2.8 | 0.26, 0.29 |
| `DECIMAL(18,4)` | 3.5, 3.5, 4.1 | 0.55, 0.60, 0.55 |
| `DECIMAL(38,18)` | 4.9, 5.2, 5.3 | 1.1, 1.1, 1.1 |

The last row pays for a `BigInteger` for each value, in the reader and again in the lanes.

The `SumJob` rollup of 0.1.0 on 2 GB, both builds running side by side, median of six in ms. The new build has every other change
of this version too, so this does not isolate the aggregates.

| | Map | Sort | Write | Reduce |
|---|---|---|---|---|
| 0.1.0 | 1,724 | 144 | 455 | 475 |
| With aggregates | 1,749 | 129 | 437 | 590 |

The reduce is slower, by 4% of the job. It now encodes each total and decodes it again to format it, which is the first thing to
remove; whether that explains all of it was not measured.

## Released jars

A class compiled against the old `Job` has `map(Line, Emitter)` but not the erased `map(Object, Emitter)` of `Mapper`. Because `Job`
redeclares `map`, javac gives the interface a default bridge. The other methods resolve through the superinterfaces, also for
`Job.super.setUp`. Six examples in a jar built against 0.1.0 gave the same sample under both versions.
