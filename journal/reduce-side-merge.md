# Storing and merging segments in a reducer

## Emission order with any fetch order

Merging only adjacent maps would keep the order without storing anything, but segments arrive in any order, so they
would have to be written unmerged and read once more. Instead each key in a spill carries its map index, one to three
bytes, and every merge orders by key and then by that index. Any runs can then be merged at any time.

When all of a reducer's segments can be merged from files in one pass, those that do not fit in memory are written as
they arrive, because merging them first would be wasted work. Transfers own their pages or file until they are
verified, so a stalled source blocks neither a spill nor another fetch.

## Loser tree against re-sorting

JMH milliseconds for one reducer (`bench/micro/run ReduceSide`), loaded machine.

| 64 segments | Rollup | Regroup | Words | Distinct | Long keys |
|---|---|---|---|---|---|
| Binary heap, byte comparisons | 282 | 906 | 84 | 663 | 794 |
| Loser tree with offset-value codes | 105 | 386 | 29 | 329 | 239 |
| Decode and sort with the map side's sorter | 222 | 1,520 | 34 | 695 | 2,175 |

Segments store a key once for its values and without the prefix that it shares with its predecessor. That prefix
length is the offset of the code, so a cursor's next key enters the tree without a comparison. For the plain rollup, the
format stores 393 MB; 36.5 million 22-byte keys alone would be 800 MB. The tree and the codes were not measured apart.

| 10,000 segments of about 3 records, receiving included | Rollup | Regroup | Words | Distinct | Long keys |
|---|---|---|---|---|---|
| One heap | 50 | 51 | 42 | 30 | 92 |
| One loser tree | 31 | 30 | 22 | 22 | 42 |
| Re-sorting | 7 | 17 | 6 | 11 | 31 |
| Loser trees over groups of 128, then over the groups | 10 | 21 | 10 | 10 | 20 |

The guess was that one tree would be close enough to re-sorting. It was up to four times slower: 10,000 cursors take
4 MB, and each tie misses the cache twice. Groups fit in L2. Re-sorting is still a little faster on short keys, but it
needs all segments, in map order, before it starts, and cannot be mixed with large segments or spills. Groups are merged
while the fetch is still running, and free their cursors early. They were kept; re-sorting remains as a JMH stage.

## Prefetching in each cursor

Reading a segment is sequential, so it was assumed to be free. A profile then showed 56 ns a record in the copy of a
key's suffix: 64 cursors are more streams than the hardware follows, and their blocks exceed L2. Each cursor now loads
2 KiB ahead with independent loads. CPU seconds of the reduce phase, old and new running side by side on a loaded machine:

| | Before | After |
|---|---|---|
| Rollup | 1.7, 2.1, 2.3 | 1.4, 1.4, 1.9 |
| Plain rollup | 2.7, 3.3, 3.5 | 2.1, 2.2, 3.2 |
| Regroup | 23.7, 26.3 | 21.8, 24.4 |
