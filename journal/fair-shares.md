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
A small job still waits for a job of higher priority.
