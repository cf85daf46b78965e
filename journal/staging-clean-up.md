# Staging directories that no job owns

**Problem.** The staging directory is created before its job is logged, so a leader that died in between left it
behind. Both the fault harness and the simulation ignored directories without files. With the simulation's check made
strict, 23 of the first 101 seeds failed, as did a crash, a pause and a power loss at some storage step of one job.

A directory can be orphaned in five ways: the leader dies after creating it; a deposed leader creates it late; a request
that timed out takes effect after the clean-up; power loss undoes an unsynced deletion; a deletion fails and was only logged.

| Option | Result |
|---|---|
| Create it after the job is logged, and again on recovery | Rejected [earlier](coordinator-state-machine.md): a deposed leader recreates it, and workers fill it |
| Delete unknown `.millrace-*` directories beside each output | They may belong to another cluster or to a sequential run |
| Log the path first, and let the successor delete it once | Misses late creations. No check can fence a `mkdir` in the user's directory |
| **Log the path first, and delete it at doubling intervals, from 1 s to a week** | Chosen. A directory that appears t after the first sweep is gone by about 2t |

Deletions now sync the parent, and a failed one joins the sweep. The cost is one more log write for each submission:
2.5 ms on ext4 and 30 to 60 ms on HDFS, as measured for the state machine.

With the strict checks, 40,000 simulation seeds pass. So does `check-promises local` with only coordinator kills and
pauses: 150 jobs and 85 faults on `file:` (seed 11), and 30 jobs and 35 faults on HDFS (seed 12). No coordinator exited.
