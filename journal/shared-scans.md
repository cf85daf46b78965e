# Shared scans

**Problem.** Many of a night's jobs read the same logs, and the disks are the limit.

Maps may run in any order, so no new data path is needed: when a map has read a split on a host, the other jobs' maps of that split run there next.

| Option | Why not |
|---|---|
| One reader that feeds several jobs' maps | It would put several users' code and credentials behind one read. Not built |
| Start the other jobs' maps together with the first | All slots of a host would wait for one block, and its disk would idle between blocks. Not built |
| Only let each job prefer its cached splits | With equal slots, the job with the most expensive maps falls behind the cache. So a cached map may take a slot that was due to another job of its rank, up to twice that job's slots |
| Mark what was read just before a job arrived | The cache's size is unknown. It would save at most the cache's share of the input. Not built |

A split is reserved when its first read starts, or the jobs, whose queues have one order, would read it from different replicas at once. A host
keeps one map on its disk unless over four cached maps for each slot are waiting.

In the model (`DiskBoundTest`), four jobs submitted 2 s apart, with a cache of a quarter of the input, read 1.31 times the input and end after 26.3 s, 1.33 times
one job alone. With splits of four blocks they read 1.51 times the input and take 53 s: each job still moves over half of the bytes over the links. Neither
was measured on real machines when this was written.
