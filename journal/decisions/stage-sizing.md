# An aggregated result: store its fold, or size its tasks

## Problem

De-duplication followed by the hourly rollup needed 2.4 to 2.7 times DuckDB's CPU. Of about 2,200 ns an event, 105 wrote the first stage's rows, and 274 read, mapped and folded them.
The second stage had 66 splits of 4 MiB, so it shuffled 10 million partial totals for 1.95 million groups. The first had 6 reducers on 4 cores.

## Results

CPU seconds of the whole cluster for `bench/cpu/jobs/Dedup.java`, with one worker of four slots. The machine's load average was above 150, so variants ran at the same time on different cores, and wall times mean nothing.
Each row compares runs that were side by side; all outputs were equal.

| Change | Events | Before | After |
|---|---|---|---|
| **One split for each result file, and 8 reducers** | 25M | 56.2, 59.7, 56.6 | 52.0, 56.0, 54.7 |
| **The same, 12 reducers for 11** | 100M | 166.3 | 161.1 |
| The stored fold, and 8 reducers | 25M | 55.9 | 55.0 |
| The stored fold, and `--reducers 4` | 25M | 55.9 | 52.4 |
| The stored fold, and 12 reducers | 100M | 168.5 | 167.6 |
| The stored fold, with daily instead of hourly groups | 25M | 57.1, 47.5, 55.2 | 52.1, 46.3, 50.6 |

Larger splits save 3 to 7%, and **the target of 1.0x remains missed**. The rounded reducer count was not measured alone. It is meant for wall time, and adds partial totals.

## What was chosen

`StageSizing` applies if an unpublished result has one consumer, which has aggregates, no lookups, and does not read keys.

- The consumer's default reducer count takes each record as 10 bytes, which is about what such rows occupy. This depends only on declarations, so no analysis and no partitioning decides a number of output files.
- A consumer that cannot observe its splits gets one for each result file, up to 128 MiB. It then has as many maps as the producer had reducers, so a costly `map` on a large cluster has less parallelism than before.
- If the producer cannot observe its partitions either, the coordinator rounds its default count up to a multiple of the healthy slots, by at most a factor of four.
  A multiple of four, the first rule, gave 12 reducers and then 12 maps on 16 cores. The logged plan has the count, so a successor keeps it.

A job cannot observe its tasks if its jar is confined and has no static state, and its class has no field, `setUp`, `tearDown`, `finishMap` or partitioner. `--max-bad-records` exposes splits, and turns both off.
A sequential run keeps the plain counts. The message of a bad record in a result no longer has an offset, which would differ.

## What failed: the stored fold

eee77cbe built it, and the next commit removes it. A reducer decoded its own rows, ran the consumer's `map`, folded with the map side's collector, and stored sorted partial totals.
A row that threw, counted or had no lanes was stored as a row, so errors and counters arose in the consumer's stage. It cost 330 more lines than the sizing, and gained no more.

I had expected 350 ns. But a partition of event IDs is a random sample of the groups, so 24.5 million rows still gave 5.7 million partial totals, and each is now sorted, written, read and folded twice.
In ns an event, the reducer's flush rose from 105 to 217 and storing the totals added 95, while the consumer's map loop fell from 274 to 94 and its reducers from 117 to 59.
It would gain more with few groups, and if the mapper got the reducer's own object (56 ns), which needs a proof that decoding is the identity.

The first version **gave wrong totals**, and passed its seeded test. After a spill, `FoldedRecords.nextValue` reads ahead, and the key was copied after that call, so totals moved to the next key.
No reconciliation covers a fold before the shuffle; only the comparison with DuckDB found it. The commit has the fix and a test that spills.

## The reduce loop

Profiles of `dedup`, `join` and `wide` show no large item to remove. For each event of `dedup`, about 130 ns merge, 40 hash, 70 decode the key and the value, and 40 encode the row. Nothing was changed.
