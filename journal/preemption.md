# Preemption

**Problem.** Two jobs whose tasks took two slots each preempted each other for ever, inside one scheduling pass. The fair-share rule assumed that a victim frees one slot.
The same assumption left a task of several slots waiting behind lower priorities. Three classes preempted, at six call sites.

| Option | Verdict |
|---|---|
| Correct the rule | Done: the holder must keep at least what the other gets. But it was the second endless pass ([fair-shares.md](fair-shares.md) has the first) |
| Limit the iterations of a pass | Any limit is too small for 10,000 free slots, or hides the next loop. Not built |
| **Never preempt what the same pass has started** | Chosen. A task then returns to the queue at most once in a pass |

One predicate now says whether a job may preempt an assignment, and victims are chosen for a whole worker. The queue needs three kinds of ordered set instead of eight.

## What tasks of several slots found in the simulation

| Failure | Fix |
|---|---|
| An admitted job failed because its only large worker was down for 10 s | Only a job that was admitted before any worker had registered can fail so |
| A lower priority's queued map preempted a reducer that was merely fetching, which took the slot back, five times a second | Only reducers that wait for maps count, and the lowest rank goes |
| Another job's queued task kept a lost map from the slots of its own reducer | The map displaces the reducer and queues. A task that has queued for 5 s moves |

12,000 seeds passed after these fixes. A check with real processes then found a job of three slots that kept reserving workers beyond its share, and lost each
reservation at once: 3,306 preempted attempts for 148 tasks. Only the job that is first in line now reserves.

## Speculative work

At 200 IOPS and without a fault, reruns for supposedly slow links preempted all 80 fetching groups, and then their retries: 356 s against a target of 165 s.
Model seconds of a shuffle with one slow outbound link, median and worst of six seeds, and of `aSlowSourcesMapsAreRerun`, whose limit is 12 s:

| Speculative maps may preempt their job's reducers | Shuffle | Test |
|---|---|---|
| Always | 11.6, 11.9 | Passes |
| Never | 12.8, 15.0 | 33.4 s: all slots wait for the slow worker |
| While reducers hold over 90% of the slots | 11.8, 12.4 | 13.4 s |
| **Up to a quarter of the slots, once in a job's life, and never on saturated disks** | 11.6, 11.8 | Passes |

Sparing a victim that is about to end was not built. By arithmetic it saves about 0.2 s of the cluster's time for each top-priority job.

## Placement rules, disabled one at a time

Model seconds of the rollup: the healthy mean of 12 seeds, and the mean and worst of 36 with a slow host and two power losses.

| Disabled | 1 block | 4 blocks | 16 blocks |
|---|---|---|---|
| Nothing | 19.7, 21.4, 22.6 | 21.3, 23.4, 28.9 | 24.7, 29.2, 32.4 |
| A lost host's splits first (deleted) | 19.7, 21.2, 21.8 | 21.3, 23.3, 28.7 | 24.7, 29.2, 32.4 |
| Preferring hosts with long queues | 19.7, 21.4, 22.5 | 21.4, 23.1, 24.6 | 24.6, 28.7, 32.2 |
| Mapping a last replica behind its slow link | 19.7, 21.4, 22.6 | 21.3, 23.4, 28.9 | 24.7, 29.2, 32.4 |
| Avoiding new workers (the model has no JIT) | 19.7, 21.3, 22.6 | 21.3, 23.4, 28.9 | 24.7, 29.1, 32.6 |

The last three have not been disabled on machines. Equal waves gain 1.4 s at 16 blocks (24.5 against 25.9, 16 seeds).
