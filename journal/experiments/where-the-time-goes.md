# Where the main job's time goes

## Questions for separate machines

1. On 60 disk-bound machines, what do the machines do during the rollup, and why are the last ones last? Processes on one machine share its disk, cores and loopback, so they cannot tell.
2. On the same machines, do replicated shuffle files keep the job within 1.10x the loss limit?
3. At the largest size on offer, 1,000 machines with 20,000 x 2,000 tasks: which phase grows with the number of machines?
