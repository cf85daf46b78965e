# Grouping and sorting in a map

Figures are JMH milliseconds for 570,000 records (`bench/micro/run MapSide`) on a loaded machine; see
[data-path-roofline.md](../experiments/data-path-roofline.md) for the noise.

## One design for sums and lists

A hash table groups equal keys, and only the distinct keys are sorted. A sum job adds into the key's entry. Any other job
appends the value and later places it with one counting sort. The sort is stable and merges equal neighbors, so the
table is only a cache. That one property gives two things: a 64-bit overflow just starts another entry (entries are
added in 128 bits afterwards), and the table can evict keys instead of probing.

Lists had a table of their own, which the figures below describe. They now use [the fold's](key-words.md#one-table-for-folds-and-lists).

Spills put the partition in front of the key, so maps and reducers share one spill format and one merge.

## Each change alone

The rows for collecting describe the first table, which used linear probing and was bypassed when few keys repeated.

| Change | Rollup | Regroup | Words | Distinct | Long keys |
|---|---|---|---|---|---|
| Sort: merge sort with byte comparisons | 238 | 683 | 42 | 769 | 1,468 |
| Sort: radix on varying bits | 9.3 | 42 to 67 | 3.0 | 31 | 516 |
| Sort: skip a common prefix in one pass | | | | | 249 |
| Collect: first version | 126 | 192 | 64 | 359 | 284 |
| Collect: final, without prefetching | 71 | 83 | 60 | 21 | 71 |
| Collect: final, never bypassing the table | 50 | 171 | 38 | 65 | 126 |
| Collect: final | 55 | 68 | 50 | 24 | 72 |
| Write: without prefetching | 61 | 495 | 15 | 229 | 304 |
| Write: with prefetching | 29 | 319 | 7.7 | 90 | 184 |

- **Varying bits.** A fixed 8-byte prefix does not reach the rollup's hour, 20 bytes into the key. One pass ORs
  together the differences between keys, and `Long.compress` packs only those bits. The partition, seven digits and
  the hour take 38 bits, so one round sorts the whole key. Ties get another round with their own mask.
- **Prefetching.** Java has no prefetch instruction. A short loop of independent loads over the next 128 or 256 records
  does the same.
- **Values of up to 7 bytes live in their handle.** With the ends of lists stored in sorted order too, writing the plain
  rollup went from 107 to 44.

## A table that stays in the cache

Aggregation took 92 of the rollup's 390 ns an event. A third of that was cache misses in a 4 MB table, although a log is
ordered by time and only about 7,000 keys are live at once.

The table now has buckets of four slots, starts at 128 KB and evicts its oldest keys. It remembers a sample of evicted
hashes and doubles when they make up more than 1 look-up in 64. Hashing, probing, comparing, inserting and adding are
separate loops over 256 records, so that whether a key is new is no branch.

Paired ([data-path-roofline.md](../experiments/data-path-roofline.md)), ns an event:

| Job and input | Map phase, before and after | With sort, write and reduce |
|---|---|---|
| Rollup | 136, 120 | 208, 194 |
| Plain rollup | 193, 169 | 355, 331 |
| `WordCount` | 789, 700 | 1,689, 1,644 |
| Rollup, 60,000 uniform keys | 218, 199 | 255, 238 |
| Rollup, keys of 170 bytes | 380, 366 | 625, 614 |
| Rollup, lines in random order | 183, 182 | 268, 272 |
| Rollup, every key distinct | 157, 183 | 484, 504 |

The first three rows include 2 ns from the line scanner. The last is the price of removing the bypass, which had caused
the wrong order described below. Of the rollup's gain, prefetching entries is 4 ns: I had expected a small table to make
that unnecessary, but the input probably displaces them from L2. Half or twice the initial size, and hashing and probing
in one loop, gained nothing. I had estimated a gain of 50 ns.

## What did not help

- **`Arrays.sort` on the packed longs** equals the radix sort with AVX-512 (9.7, 53, 2.6, 34), which made the radix sort
  look unnecessary. With `-XX:UseAVX=2` it takes two to three times as long (rollup 17 against 8.7, distinct 64 against
  22), so the radix sort stays.
- **A table of 32,768 slots, cleared when full**, to stay in L2: the whole rollup took 13.7 to 16.8 CPU s against 11.7
  to 15.3. Reading input probably evicts L2 every few thousand records anyway.
- **`Unsafe` instead of `VarHandle`**, without bounds checks: 13.3 to 14.7 CPU s against the same 11.7 to 15.3.

## Buckets for long values

The buckets have since been [replaced](shuffle-record-path.md).

In the full shuffle, sorting and gathering cost 12 of 66 CPU s (loaded), and the misses that prefetching left showed up
in the hash and the copy. Each record touched six random cache lines in two arenas, and three index arrays.

A job whose first batch has mostly value bytes now uses a sample sort. The first 8,192 records define 512 key ranges,
later records are appended to their range's chunks, and each bucket is loaded sequentially, sorted and written while it is
in the L2 cache. So does one whose first batch repeats no key ([pipelines.md](pipelines.md)). A poor sample only makes buckets large, and those are prefetched record by record as before.

Median milliseconds of one whole 125 MB map task. Variants ran side by side on a loaded machine and changed cores every
50 ms; equal variants differ by up to 4%. Without that rotation they differed by more than the effects.

| Variant | Collect | Sort and write | All |
|---|---|---|---|
| Key table and gather | 96 | 285 | 381 |
| **512 buckets** | 129 | 156 | 286 |
| 1,024 buckets | 137 | 149 | 290 |
| 512 buckets, loading each record's target lines first | 147 | 164 | 314 |

The estimate was a saving of 160 ms. Scattered stores cost 80 ns a record, and no prefetching hid that: loading 1 or
2 KiB ahead in each bucket also lost 18 ms. These did not help either:

- **64 buckets of 2 MB**: 541 ms against 316, without rotation. Pages for each partition would be larger still.
- **A write buffer of 128 to 512 KiB, prefixes of 40 bits, a shortcut for pairs of equal keys**: within the noise.
- **Chunks for each partition in the rollup's key entries**: writing fell from 22 to 18 ms, but the sort rose from 7 to 11
  and collecting from 96 to 102.
- **Sums as varints without branches** (`Long.expand` and `Long.compress`): nothing in the map and about 3% of a reducer.
  Neither is an intrinsic before C2, so a cold reducer would pay for it.

## A wrong order, and why the tests missed it

The claim "the table may forget any key" is true, but incomplete: it must also never return a key's *older* entry. After
a bypass it did, so a late value joined an early entry and overtook the values in between. Totals, digests between
reruns with equal memory, and the benchmark's order-independent checksum were all unaffected. It showed as 753 misplaced
rows of 1.7 million when `GroupByUser` was compared with `sort -s`, in a check that was meant for 64 MiB records.

The model test never reached the bypass, because its sample was a fixed 32,768 records. The one test written for the
bypass used a key count for which the two samples happened to share no key. Looking for the same kind of fault found a
second: rehashing could put a key beyond the probe limit, where it was missed, added again, and later found twice.

The fix cleared the table when a bypass started, and made rehashing respect the limit. Today's table has neither a bypass
nor probing, and its initial size follows the memory budget, so that small random tests make it evict and grow.
The lesson: a threshold that does not scale with memory hides its code from the model test.
