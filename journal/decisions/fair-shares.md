# Fair shares and small jobs

**Problem.** Most jobs of a night are small, and must not queue behind the few that read most of the bytes.

The first design ordered users, then each user's jobs, by the slots that they hold, and preempted a holder
of more than twice the claimant's slots. The guess was that a new job, holding nothing, always comes first.

`bench/run night` with 8 users on 8 slots disproved it: slots were 98.9% busy and billing took 1.03 times
its time alone, but small jobs that did not overlap billing had a median of 1.7 and a p99 of 107 times
their 80 ms. With as many users as slots, nobody holds twice anyone's slots, and a small job waits
behind its own user's large one.

Now one small job of each user goes first at its priority, and may preempt any large job after 30 ms.
Putting all small jobs first was rejected, because one user could take the cluster by splitting a job.

## Beside a higher priority

Billing still took every slot, so small jobs' p99 over a night was 17x. Five designs ran in the scheduler's model: 24
slots, a billing job of 15 s, and small jobs of 0.18 s from eight users. Each cell is billing's time and the small jobs'
p99, to their times alone, worst of three seeds.

| Design | 0.2 s billing tasks, 5 small jobs a second | 5 s tasks, 5 a second | 5 s tasks, a flood of 60 a second |
|---|---|---|---|
| Strict priority | 1.00, 89 | 1.03, 76 | 1.03, 82 |
| Small jobs always first | 1.03, 1.3 | **1.26**, 1.4 | **1.61**, 1.4 |
| A tenth of the slots, as they become free | 1.03, 2.5 | 1.06, **24** | 1.09, 72 |
| A tenth, preempting the youngest attempt | 1.03, 2.5 | **1.28**, 2.6 | 1.10, 68 |
| **A tenth, sparing the last wave** (chosen) | 1.03, 2.5 | 1.06, 2.6 | 1.10, 68 |

The guess that a tenth of the slots bounds billing at 1.11x was wrong for long tasks: each small job restarted the same
youngest task, which then ended a whole task after the rest. A flood gets only the quota, by design. A cluster of
fewer than ten slots has no quota, because one slot there is more than billing may lose. Input size does not bound a
job's time, so the quota lapses after 10 s.

On real processes (`bench/run night --seconds 60`, seeds 1 to 3, 24 slots on 32 idle cores, 796fd38) the p99 was **9.6x**,
1.5x and 1.9x. The model had lacked the night's 40 MB jobs, which are express too and, being older, kept the quota. The
smallest input now goes first. Letting it also preempt a larger express job (73ea557) was removed: the victim took the
slot back as its fair share, and simulation seed 877 found a scheduling pass that never ended.

| The same command at 87f0787 | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| Slots busy under backlog | 99.8% | 99.8% | 99.8% |
| Billing, worst of three | 1.04x | 0.99x | 1.05x |
| Small jobs: p99, and worst | 2.18x, 2.50x | 1.52x, 1.61x | 1.98x, 2.66x |

## Thousands of queued jobs

Every sweep visited every job, so 3,000 queued jobs saturated the event loop, and each request waited behind sweeps. The part that visits jobs now runs at most once in 0.5 ms for each job,
so a job behind eight that cannot use a slot may wait 1.5 s for it. Backups and replication keep their interval. One run each on four cores, with one slot held by a higher priority:

| Jobs are swept | Seconds to submit each thousand | Idle CPU | Seconds to cancel 100 | `cluster stop --delete` of 2,900 |
|---|---|---|---|---|
| Every time | 14.7, 18.4, 43.6 | 0.9 cores | 30.3 | 2,707 were left after 30 s |
| **At 2,000 a second** | 15.7, 11.9, 10.5 | 0.2 cores | 2.2 | 27.6 s |

A submission still compares its output with every active job's. That was a quarter of the coordinator's CPU in the third thousand, outside the event loop.

## A submission beside 3,000 jobs

Three batches of 1,000 submissions cost the coordinator 21, 16 and 24 s of CPU time, the first with its compilation. In the third, comparing outputs for aliases took 24% of the samples,
summing the plans' heap 6%, and naming the job with the most slots 4%. Now a test of two substrings precedes the comparison, which has 6%; each plan is sized once; and only jobs with slots are searched.
The totals did not fall measurably: 22, 16 and 25 s, one run on a busier machine. A submission still visits each active job, for the limits, the swaps and the aliases.
