# Joins that need only the keys of one source

## Problem

A join of 100 million impressions with 5 million clicks shuffled every impression, although 5% match. It needed 4.9 times DuckDB's CPU.
The engine cannot know that `reduce` writes nothing for the other keys, so the job has to declare it.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Broadcast the left source, as a `Lookup` does | 250 MB in each task's heap here, and no plan for a left source that does not fit |
| Schedule the left maps before the right ones, within one stage | A new kind of dependency in the scheduler, its log and its recovery |
| An earlier stage runs `mapLeft` only for the filter | It runs twice, so its counters and bad records would have to be discarded once. A nondeterministic `mapLeft` would lose matches |
| Drop false positives by a value's map index | The reference shuffle and the verifier's copies have no map indexes |
| **An earlier stage stores what `mapLeft` emits. The join copies that result into its shuffle, and builds the filter from it** | Chosen |

The chosen design adds nothing to the scheduler. `mapLeft` runs once, and the filter comes from the very records that are shuffled, so it has no false negative.
The result is pinned like any other, so reruns, failover and lost files need no new case.

- **Each value ends with a byte that names its source.** Left values come first, so the reducer drops a key exactly if its first value is a right one.
  `--sequential` has no filter, and so checks that no row or counter depends on it.
- **The planner fixes the filter's size** from the result's record count. A size that depended on a worker's heap would give a rerun another digest.
- **Aggregates, `combine`, `@GroupBy` and partitioners are refused.** The first two would fold the tags, and `combine` would see false positives. With `@GroupBy`, left values need not come first.
  A partitioner would need the job's code in the copying tasks.
- **Keys with their own `equals` get no filter**, because it would hide them from their check.
- **The tasks of a JVM share one filter.** Building it takes 0.5 s for 5 million keys, which 16 slots would each have spent. The others wait meanwhile.

Each machine reads the whole left result. That pays while the right source is larger than about a seventh of the left one times the number of machines, by the costs below; the planner does not check it.

## Costs

Nanoseconds an impression, from a repeated job on 12 loaded cores, where DuckDB needed 306.

| Step | ns |
|---|---|
| Reading Parquet, and the verifier's first pages | 177 |
| Creating records, `mapRight`, encoding | 153 |
| Hashing keys, and probing a filter of 8 MB | 50 |
| The left stage, copying its result, and building the filter | 30 |
| Shuffling and reducing 11 million records, and the rollup | 110 |

The first two rows alone exceed DuckDB's whole query, so the target of 1.0x needs a cheaper reader, or a filter that is applied before the other columns are decoded.

A probe took 36 ns while one loop loaded and tested the words, and takes 12 to 24 with the loads in a loop of their own. Passing on each filtered batch at once made the collector
choose its buffer from 16 records, and it chose the one for repeated keys; batches are now filled first.

One run lost a worker and the leader during the right maps. 14 maps ran again with equal digests, and the output equalled the undeclared join's.
