# When reducers start

**Problem.** With R = W and one slot a worker, an early reducer takes a slot that a map may need, and a
late one leaves the network idle during the last wave.

- **Late** (commit 08bc016, removed by 4c512be): only when every map output is available.
- **Early** (chosen): as soon as no map is left to assign. Such reducers rank below runnable work, and
  lost maps displace them.

Starting reducers while maps are still queued, as Hadoop does, was not built: with one slot a worker it
only removes map capacity.

Virtual time from `FaultExperiment` (100 workers, 1,000 x 100 tasks, 20 seeds), median / worst seconds:

| Workload and faults | Late | Early |
|---|---|---|
| Rollup, healthy | 31.1 / 31.5 | 30.8 / 31.2 |
| Rollup, 5% slow | 35.3 / 35.7 | 33.1 / 33.6 |
| Rollup, 5% slow and 10% killed | 38.3 / 39.3 | 36.0 / 36.4 |
| Full shuffle, healthy | 32.5 / 32.9 | 31.5 / 32.1 |
| Full shuffle, 5% slow | 40.4 / 46.1 | 38.2 / 42.5 |
| Full shuffle, 5% slow and 10% killed | 43.1 / 48.4 | 40.0 / 44.2 |

The expected gain was the overlap, and that is only 1 to 3%. Under faults it is 6 to 9%: early fetches
are the only probe of slow links, so slow sources are found, and their maps rerun, during the last
wave instead of after it.

The cost is slots that wait. They are capped at 90% of the cluster, and yield to any job after 15 s.

## Heavy partitions before the last maps

On 498 machines a heavy partition has 330 MB, which its link needs over 3 s for. A prototype gave it a map's slot once the queued maps would start sooner than it could be fetched,
on up to a tenth of the slots. In the model (50 workers of two slots, 1,000 x 200 tasks, three such partitions, 12 seeds) the job took 15.0 s on average and 16.9 s at worst, against 17.2 and 18.7 s.
It was not added: [lending slots](slot-lending.md) starts all reducers early, and replaces the cap of 90% and the displacement.
