# Three placement rules were deleted with their tests (one is open)

Found by a model comparing the tests with those of 0.2.0.

- **Symptom:** Maps that have lost a replica do not run first. A map whose only replica is behind a slow link is tried on three other hosts before its own. A restarted worker gets tasks of a stage's last wave.
- **Cause:** The rules were deleted because they gained nothing in the model of the benchmarks.
- **Fix:** The first two rules are back: without the second, the one map of its test took 62 s instead of 1 s.
- **Status:** The third is open, as a matter of speed. A restarted worker is kept from a stage's end only until it has finished one of its tasks. Keeping it out for longer would idle a warm worker, and under churn every worker; that was not tried.
- **Test:** `HostTest.mapsThatHaveLostAReplicaRunFirst` and `aMapWhoseOnlyReplicaIsBehindASlowLinkRunsOnThatHost`. `aRestartedWorkerHelpsWithALongStageButNotWithItsLastWave` is an expected failure.
