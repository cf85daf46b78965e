# Queues

**Problem.** An ordinary token at priority 6 held another team at 0 of 4 slots.

| Option | Outcome |
|---|---|
| A scheduler for each queue, and one above them | Rejected: locality, shared scans and the small jobs' quota would each need a second level |
| Raise the rank of a queue below its minimum | Rejected: a rank is a sort key of every job of the queue, so each crossing would sort all of them again, and its victims would not be protected |
| One key before the rank when users' shares are compared, and one rule in `Preemptor` | Chosen. Shares are compared by a scan anyway, so a queue's state is never cached. Without limits the key is constant |

Two queues must not preempt each other in turn. A victim's queue therefore keeps its minimum. A queue above its own minimum also leaves room for all the victims of a task that takes several slots;
one below it need not, because it is protected afterwards.

A maximum could deadlock a job whose reducers fill it while a map must run on another worker. After 5 s, one map may exceed it.
`SimulationTest.invariantsHoldWhileQueuesChange` changes the limits, down to one slot, under all faults.

**Usage** first had a periodic record of its own. It is instead a field of the job's times, which are logged already, and is added to a table when the job ends.
A failover loses at most the last second, or 2% of a long job. A restart after an upgrade loses the earlier attempts' time.

On a local cluster of 4 slots that a job of priority 6 held, a job of priority 1 was assigned its queue's 2 slots 52 ms after its submission. 3,000 seeds of the simulation passed.
