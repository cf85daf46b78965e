# Decommissioning and eviction

## Problem

SIGTERM was no better than SIGKILL. With 9 of 10 workers living 8 s each, a full shuffle of 28 s took 193 s, and without a stable worker it did not converge.
A shuffle larger than the workers' disks failed after 120 s, and jobs that fitted only in turn suspended each other.

## Decommissioning

One message, `Decommission(remaining_millis)`, goes both ways. From the worker it is the notice; from the leader it shortens the worker's deadline.
`drain --within` is that command, and the release is the same command with 0. The worker owns the deadline, so a failover needs no state: the next registration repeats it.

| Question | Choice | Rejected |
|---|---|---|
| How to catch the signal | `sun.misc.Signal`, by reflection | A shutdown hook runs beside Hadoop's, which closes the clients that the handover needs |
| An attempt that may not finish | Cancelled once its estimate passes the deadline; it runs while there is no estimate | A backup would double the work on a full cluster, and passes the speculation gate only when slots are idle |
| What a successor knows | The IDs of the last 10,000 departed workers are logged | Without them it waits 10 s for the winners' workers, once over half have left |
| `cluster stop` | SIGKILL for workers, which is what SIGTERM used to be | After SIGTERM, a worker with a job would wait for the stopped coordinator |
| Listing a departed worker | It is not listed | As `LOST` it alarms; as `DRAINED`, clients take it for connected |

The price: no last attempt waits for a worker that is restarted by SIGTERM. `drain --wait` before the restart keeps that wait.

## Churn

`bench/timeline/churn_workers.py`: 4 workers of one slot on 4 pinned processors, 360 MB fully shuffled, 120 maps and 120 reducers of about 1 s of computing, `file:` storage.
Each worker lives a third of the healthy time. Replacements start cold, on the same processors, and none is `worker.reclaimable`. The machine's other processors were busy.

| Run | Healthy | With notice | Without |
|---|---|---|---|
| 1 | 61.7 s | 67.4 s (1.09x) | 69.2 s (1.12x) |
| 2 | 53.6 s | 63.2 s (1.18x) | 59.1 s (1.10x) |
| 3 | 55.0 s | 66.2 s (1.20x) | 58.1 s (1.06x) |

A run with three times the computing gave 0.85x with notice, so the noise of this machine is at least 15%. A shuffle that is expensive beside its computing was not measured.

No scheduling change was needed. Without notice, 0 to 5 finished maps ran again, because these outputs are cheap to replicate beside their computing time.
What remains is a new worker's first task (2 to 4 s against 1 s), and the rule that it joins a stage only while 5 s of it are queued.
With notice, a worker keeps reducing its group for up to 25 s. Here that only divides the same processors, which may be why a notice was no faster; on separate machines it adds capacity.

## Eviction

A worker whose free space is under a third of its shuffle files' length hands them to storage, as a draining one does, and deletes each when it is stored.
The rule needs no estimate of the job's output, and treats unequal disks one by one. It replaced reservations, suspension and the deletion of a victim's outputs.

A worker that serves a replica in storage used to download all of it, which would fill the disk again. Above 1/256 of the free space it streams the range instead, at two reads for each request.
A sparse local copy of the range was rejected, because spills leave only 8 MiB free. A reducer's request for verification still downloads the file.

428 MiB of map output on three disks of 64 MiB commits in 12 s. 22 attempts still failed on a full disk, because free space is probed once a second and these disks fill faster.

What is lost: if storage refuses the files too, two jobs that fit only in turn no longer both finish. Suspension therefore [came back for that case](../bugs/jobs-block-each-other-on-full-disks.md).

## Simulation

Half of the lasting-fault simulation's replacements now have a notice of 10 ms to 10 s, and a fifth of its workers evict. Of 1,000 seeds one failed, for an older cause:
the log holds only the number of workers, a worker joined across a failover, and so the absence of the only large one went unseen. The log now also holds the largest task memory, and all 1,000 pass.
The same could [hide the only host that is not broken](../bugs/new-worker-hides-absent-host.md), so digests of the members have replaced all three figures.
