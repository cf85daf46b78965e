# Verifying tasks by repetition

**Problem.** A job that depends on time, randomness or identity hashes committed one arbitrary result, and was noticed only if a lost map happened to rerun.

| Mode | Design | Rejected |
|---|---|---|
| `all` | The first result is discarded and its digest kept. The second wins if it agrees. A logged winner is thereby a verified one, and a failover needs no new record | Logging the first as the winner, which needs a second record and would rerun committed reducers after a failover |
| `sample` | The first result wins at once, and the second is compared when it arrives | Discarding the first, which would make the job wait for the slower of two |

A sampled map runs beside its peer if possible, so that it reads from the page cache and is certain to have another executor. An extra task can add a whole wave, so
a stage under 100 tasks is sampled only in a slot that would idle. A stage that fills its waves exactly is therefore not sampled, and neither is a
large partition among fewer than 100: its copy would halve one host's link. Sampling finds a function that is nondeterministic in general, and only `all` finds one odd split.

**Wrong guesses.** A late sample of a reducer chose a straggler, which is what still runs then, and stood in for its backup; reducers are now sampled only before the first
has finished. Replacing an executor that had run the first attempt under `all` seemed rare, but took 40 JVM starts for 284 maps; the worker now adds one executor instead. The slower attempt of a pair was shown as "Another attempt finished first", which looked as if nothing had been compared.
