# Where the main job's time goes

## Questions for separate machines

1. On 60 disk-bound machines, what do the machines do during the rollup, and why are the last ones last? Processes on one machine share its disk, cores and loopback, so they cannot tell.
2. On the same machines, do replicated shuffle files keep the job within 1.10x the loss limit?
3. At the largest size on offer, 1,000 machines with 20,000 x 2,000 tasks: which phase grows with the number of machines?

## Method

The job is `examples/BillingRollupStrings.java` with 2,000 reducers and splits of 32 MiB, on HDFS blocks of that size with three random replicas. The input is `millrace generate --skew 1.37`, so one campaign has 30% of the events.
It leaves the page cache before each run. Each machine has one worker and one DataNode; two more machines hold the coordinators and the NameNode. Links are tunnels that use the machines' cores, and processors differ by up to 2x.

`bench/timeline/` has the scripts. `follow_series.py` samples each kernel's CPU states, disk traffic and link traffic four times a second, and `summarize.py` joins them with the attempts, which are in [runs/](runs).
*Sending* is interrupts and the tunnel's process; *disk* is idle time with a request outstanding; *steal* is time that the hypervisor gave to others. A machine has finished a phase when its last successful attempt of that phase ends.
`SketchRollup.java`, which shares no code with the engine, checked one output of each input. The others have the same checksums.

The **limit** is the input's bytes over the sum of the disks' rates.

## 60 machines, before the redesign (0d12ef7c)

4 cores and 150 MiB/s each; 161 GB, 735 million events, 5,040 maps. The limit is 17.1 s. Times are seconds after the submission.

| Run | Time | To the limit | Maps: half, 90%, last | Reducers: half, 90%, last | Commit | Maps up to 90%: computing, sending, disk, idle, steal | Reducers up to 90% |
|---|---|---|---|---|---|---|---|
| First rollup | 28.8 | 1.69 | 24.8, 25.1, 25.3 (first attempts 19.9) | 24.4, 26.6, 27.9 | 1.0 | 44, 3, 30, 16, 7% | 14, 2, 0, 80, 4% |
| Second | 26.3 | 1.54 | 17.8, 18.9, 20.0 | 22.0, 24.0, 25.6 | 0.7 | 32, 3, 42, 14, 9% | 29, 3, 0, 61, 7% |
| Third | 24.6 | 1.44 | 18.0, 18.2, 18.8 | 21.3, 22.5, 23.8 | 0.8 | 28, 3, 45, 15, 9% | 32, 4, 0, 56, 7% |
| Half of the workers killed at 17.9 s | 31.6 | 1.85 | 24.5, 25.1, 25.3 | 30.3, 31.0, 31.2 | 0.4 | 26, 4, 38, 24, 8% | 24, 3, 0, 67, 6% |

A map typically takes 0.85 s, and the slowest 1% 1.3 to 1.7 s. A reducer takes 0.1 to 0.2 s, and the slowest 1% 2.2 to 5.3 s.

- **The maps are at the disks' limit:** 142 of 150 MiB/s. They leave two thirds of the cores free.
- **After the maps, the machines mostly wait.** The reducers compute for 190 slot-seconds, which is 0.8 s of the 240 slots, but take 5 to 8 s. They spend 400 to 890 slot-seconds on fetching 4.3 GB, which starts only when the maps free a slot, and 150 to 370 on syncing 2,000 small files.
- **The last ones had more work, and started late.** 24 partitions hold a key of 9 million values, which takes 1.2 to 2 s. Each waits behind the small partitions of its group: in the third run, the last one started at 21.8 s.
- **False verdicts add work.** No machine was slowed, yet 23 were avoided in four runs, and the first run repeated 150 maps for slow sources.
- **The loss** made 1,089 maps run again and preempted 1,143 reducers.
