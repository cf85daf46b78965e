# Grouping and sorting in a map

Figures are JMH milliseconds for 570,000 records (`bench/micro/run MapSide`) on a loaded machine; see
[data-path-roofline.md](data-path-roofline.md) for the noise.

## One design for sums and lists

A hash table groups equal keys, and only the distinct keys are sorted. A sum job adds into the key's entry. Any other job
appends the value and later places it with one counting sort. The sort is stable and merges equal neighbors, so the
table is only a cache. That one property gives three things: a 64-bit overflow just starts another entry (entries are
added in 128 bits afterwards), probing can stop after 32 slots, and the table can be bypassed.

Spills put the partition in front of the key, so maps and reducers share one spill format and one merge.

## Each change alone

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

## What did not help

- **`Arrays.sort` on the packed longs** equals the radix sort with AVX-512 (9.7, 53, 2.6, 34), which made the radix sort
  look unnecessary. With `-XX:UseAVX=2` it takes two to three times as long (rollup 17 against 8.7, distinct 64 against
  22), so the radix sort stays.
- **A table of 32,768 slots, cleared when full**, to stay in L2: the whole rollup took 13.7 to 16.8 CPU s against 11.7
  to 15.3. Reading input probably evicts L2 every few thousand records anyway.
- **`Unsafe` instead of `VarHandle`**, without bounds checks: 13.3 to 14.7 CPU s against the same 11.7 to 15.3.

## A wrong order, and why the tests missed it

The claim "the table may forget any key" is true, but incomplete: it must also never return a key's *older* entry. After
a bypass it did, so a late value joined an early entry and overtook the values in between. Totals, digests between
reruns with equal memory, and the benchmark's order-independent checksum were all unaffected. It showed as 753 misplaced
rows of 1.7 million when `GroupByUser` was compared with `sort -s`, in a check that was meant for 64 MiB records.

The model test never reached the bypass, because its sample was a fixed 32,768 records. The one test written for the
bypass used a key count for which the two samples happened to share no key. Looking for the same kind of fault found a
second: rehashing could put a key beyond the probe limit, where it was missed, added again, and later found twice.

Now the table is cleared when a bypass starts, and rehashing respects the limit. The sample size follows the memory
budget, so small random tests reach the bypass. `ShuffleModelTest`, `TaskLimitsTest` and `KeyTableTest` each fail
without the fixes. The lesson: a threshold that does not scale with memory hides its code from the model test.
