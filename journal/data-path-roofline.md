# The data path against its roofline

## How things were measured

- **Quiet**: `bench/run compare` on an otherwise idle 32-vCPU AMD EPYC VM; a real cluster pinned to 16 cores, 8 GB.
  Stage times are the job report's phases, divided further by async-profiler.
- **Loaded**: `bench/micro/run`, or tasks run in one process, on the same kind of VM at a load average of 5 to 70.
  These vary by 25% or more between runs. Only larger differences count; a smaller one is called "no gain".

## What the machine can do

One core, loaded machine, huge pages in the guest, ns for one cache line:

| Working set | Dependent loads | Independent random loads | Sequential |
|---|---|---|---|
| 1 MB | 9.7 | 0.7 | 0.5 |
| 4 MB | 122 | 1.1 | 0.7 |
| 64 MB | 201 | 11 | 4.1 |

The first design assumed 80 ns for a miss and a usable L3 cache. It was three to five times slower than estimated, and
this table explained why. The factor of 18 between the first two columns decided most later changes: every loop that
touches records at random first loads a batch of them with independent loads ([map-side-sort.md](map-side-sort.md)).

## The rollup (T1): 36.5 million events, 10.1 million shuffled records

CPU seconds for the whole job, quiet, at commit 7d70ff1. Limits are estimates from the table above and from the
hard-wired prototype.

| Stage | Limit | Basis | Measured |
|---|---|---|---|
| Read | 1.3 | One kernel copy at 6 GB/s | 1.2 |
| Delimiter scan | 1.5 | The prototype | 3.1 |
| User map and encode | 0.9 | 25 ns an event | 2.2 |
| Aggregate | 1.2 | 10 ns of hashing and adding, two overlapped misses | 2.3 |
| Sort | 0.2 | Two reads of each key and five radix passes | 0.46 |
| Gather, checksum and write | 0.5 | Two overlapped misses and 25 ns a record | 1.2 |
| Transfer | 0.1 | 230 MB, two copies | 0.2 (1.5 of slot time) |
| Merge, add and format | 0.6 | 6 tree levels a record, 2.6 million rows | 1.7 |
| Sync | 0 | Output on tmpfs | 0.004 |
| All, with JIT and daemons | 6.3, or 0.39 s | | 13.6, or 1.0 s |

Every stage is within a factor of three of its limit and none dominates. What remains in aggregation, writing and
merging is spread over many methods; the VM exposes no hardware counters, so mispredicted branches are a guess.

## The full shuffle (T4): 8.5 GB through map output, socket and reducer

| Stage | Limit | Measured |
|---|---|---|
| Read, scan, encode and copy into pages | 4 | 9.0 |
| Sort | 0.8 | 2.6 |
| Gather (6 random lines a record) | 2.4 | 4.2 |
| Record hashes, on both sides | 1.9 | 4.3 |
| CRC-32C, three times | 0.8 | 1.4 |
| Kernel: write map output, receive, write output | 10.7 (as measured) | 10.7 |
| Other copies, encoding, merge, decode, format, waiting for the source | 5 | 21 |
| All | 26, or 1.6 s | 54, or 3.6 to 3.8 s |

Not tried: collecting values into separate pages for each partition, which would shorten the gather's TLB misses.

## Order of work

JMH, loaded, ms for one 125 MB split or for one reducer. The first column is the `baseline` tag's data path.

| Stage | Baseline | After | Change |
|---|---|---|---|
| Sort, rollup | 238 | 9.3 | Radix sort on varying bits |
| Sort, regroup | 683 | 42 to 67 | The same |
| Merge, rollup | 282 | 105 | Loser tree with offset-value codes |
| Merge, regroup | 906 | 386 | The same |
| Aggregate, rollup | 126 | 51 to 55 | Word-wide keys, a table that keeps its size, prefetching |
| Write, rollup | 77 | 29 | Word-wide copies, prefetching |
| Receive and merge 10,000 tiny segments | 50 | 10 | Merging in groups |

Record hashes, ns for 20 / 60 / 218 / 700 bytes: komihash 6.7 / 15 / 32 / 63, XXH3 5.0 / 8.8 / 32 / 91, CRC-32C
13 / 18 / 30 / 39, rapidhash 4.6 / 7.0 / 27 / 60. Rapidhash replaced komihash.

## Shapes that nothing was tuned to

Quiet, 2 GB in 16 files, commit d6c5667, median seconds / CPU seconds:
`bench/run compare rollup regroup --peers none --size 2g --files 16 --split-size 256m --shape SHAPE`.

| Shape | Rollup | Regroup |
|---|---|---|
| `events` | 0.38 / 5.0 | 1.22 / 16.5 |
| `long_lines` (700 bytes) | 0.27 / 3.5 | 0.88 / 11.6 |
| `large_values` (256 KiB) | 0.38 / 5.6 | 1.18 / 15.6 |
| `hot_key` (half of all records) | 0.33 / 4.1 | 3.14 / 16.1 |
| `distinct_keys` | 0.64 / 8.4 | 1.29 / 18.3 |
| `long_keys` (160 bytes and more) | 0.56 / 5.5 | 1.16 / 12.3 |

The worst gap before this run was the sort of long keys, at 1 microsecond a key; it was halved. The hot key costs no
more CPU, but one reducer has to write half of the output.

With 128 MB of task memory, two splits and all values under one key (loaded, 4 cores, one run each), 1, 2 and 4 GB
took 7.1, 12.3 and 28.5 s; with ordinary keys, 1 and 4 GB took 7.1 and 21.4 s.

## Where it ended

Quiet, commit 8963bd0 against the baseline: the rollup went from 2.07 to 0.99 s, the plain rollup from 2.49 to 1.28 s
and the full shuffle from 7.6 to 4.1 s. After twenty different jobs the rollup takes 1.12 s.

Nearly all of that came with commit 7d70ff1. The later changes (rapidhash, prefetching in cursors, inlining directives)
looked better on the loaded machine and show no gain end to end. The full shuffle even measured 3.6 to 3.8 s at 7d70ff1
and 3.9 to 4.7 s now. Those were different VMs and the commits were not alternated, so a regression is neither shown nor
ruled out. Both jobs are still about 2.5 times their estimated limit.
