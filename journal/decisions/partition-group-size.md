# Choosing partition groups

**Problem.** Each reducer sent one request to each source. On 250 machines, 2,000 reducers spent nine tenths of their time on 500,000 requests.

## Bookkeeping

| Option | Verdict |
|---|---|
| One attempt with several partitions | Winners, retries, backups and the log would all need ranges. Not built |
| One attempt for each partition, all counted as running | Every estimate and slot count would have to skip the waiting ones. Not built |
| **An assignment owns the slot. A waiting member is running only for its task** | Chosen. The other policies still see about one attempt in a slot |

## Size

The size is the unfinished partitions over the healthy slots. It needs no state, and it shrinks by itself as a stage ends, which divides retries and backups.

A group of g partitions with segments of s bytes, of which m fit in memory, costs `seek / (g s) + 2 (1 - m / g)` disk bytes for each byte. A larger group than m
therefore pays if `m s` is under half of what a disk reads in one seek. That gives the limit: memory, or 512 KiB from each map. It is arithmetic; the two sides were not timed.

On 20 machines at deee380, the full shuffle ran as 80 groups of 8 in 90.1 s, against the release's 133 s (one run each). The workers won 31 to 34 partitions. The write path changed too, so that is not the groups' gain alone.

## Wrong guesses

| Guess | What happened | Change |
|---|---|---|
| Round the size up | 12 partitions on 8 slots became 6 groups | No groups below two partitions a slot |
| The cluster's size is known when reducers start | Workers that registered one by one left the first with half of the partitions | Groups that wait for maps are cut when workers join |
| A backup budget that sufficed for single reducers still would | With five of eight groups stuck, three never got a backup | The budget is gone |
| Dividing a retried group is always faster | At 200 IOPS, needless reruns preempted 5,739 members, and they came back in ever smaller groups. The disks served five times the shuffle, and the job took 356 s | While disks are saturated, groups keep their reads large. See also [preemption.md](preemption.md) |

## Planted bugs

One at a time, against 300 seeds with up to 40 partitions on one to six workers.

| Bug | Caught by | Seeds |
|---|---|---|
| A group takes finished partitions | `P4` | 137 |
| A group skips a partition | `P1` | 77 |
| Aborted members spend attempts | `P5` | 21 |
| A lost worker ends only the current member | `P5` | 30 |
| A waiting member that lost its race wins too | `S3` | 6 |
| The next member does not inherit the fetch | `P5` | 1 |
| Members skip the check of map versions | `S1` | 1 of 3,000, because a new version also cancels them. A unit test now covers it |
| A new leader ignores the groups in a registration | Nothing: it only miscounts slots. A unit test covers it | 0 |

The simulation also found a real one: a job's end cancelled only the current members.

## Partitions of unequal size

On 60 machines the rollup's maps ended at 18.7 s and its reducers at 24.8 s, although four fifths of them had ended by 20 s ([where-the-time-goes.md](../experiments/where-the-time-goes.md)).
24 partitions with 30 times the work were grouped like the others, some with each other, and some on the slowest machines.

| Option | Verdict |
|---|---|
| Each map reports all sizes | M x R numbers through the coordinator. Not built |
| Divide a group once its reducer knows its sizes | The heavy partition would be fetched twice, after the last map. Not built |
| **Each map reports up to 128 partitions with three times its mean** | Chosen. The coordinator keeps one sum for each, and logs nothing |
| The largest member of a group first | The protocol defines the current member by index. A group's total is bounded now, so the order would not move its end. Not built |

Sizes are logical bytes, because a frequent key compresses best. A fixed cost of 8 MiB for each file matched the rollup, but by arithmetic hides the skew of a job
with expensive reducers. Overrating skew only isolates a few more partitions, so it is 1 MiB.

Seconds from the last map to the commit in the model: 60 workers of four slots whose processors differ twofold, 5,040 x 2,000 tasks, and 24 partitions each of 30, 12, 7 and 4 times the size. Six seeds:

| Groups | Seconds |
|---|---|
| By count | 4.9, 5.7, 7.3, 5.2, 4.4, 4.9 |
| **By size, heavy partitions first and on fast workers** | 3.1, 2.4, 2.1, 2.4, 2.1, 2.2 |

With real processes, six workers of four slots shared four cores. The job had 220 x 200 tasks, waited 0.5 ms for each value, and had eight keys with 45% of the values.
Seconds from the last map to the last reducer, alternating, with new keys for each pair and checked totals. The first pairs ran on cold executors:

| Groups | Seconds |
|---|---|
| By count | 10.5, 5.8, 6.6, 3.2, 3.4, 3.3 |
| By size | 7.9, 4.5, 3.5, 2.7, 2.6, 2.6 |

Balancing, order and the choice of workers were not measured apart. What remains is the heaviest partition itself.

Two suspects were not on the critical path. The 314 slot-seconds of fetching are about what 216 groups wait for the last map, 1.3 s each, and the groups that were examined ended their first member 0.2 to 0.6 s after it.
Syncs already overlap, three in a slot, and the commit's 2,000 renames run 64 at a time, in 0.25 s with their verification.
