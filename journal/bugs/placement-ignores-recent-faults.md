# Three placement rules were deleted with their tests

Found by a model comparing the tests with those of 0.2.0.

- **Symptom:** Maps that have lost a replica do not run first. A map whose only replica is behind a slow link is tried on three other hosts before its own. A restarted worker gets tasks of a stage's last wave.
- **Cause:** The rules were deleted because they gained nothing in the model of the benchmarks.
- **Fix:** The first two rules are back: without the second, the one map of its test took 62 s instead of 1 s. The third was dropped with its test, because it idles a warm worker.
- **Test:** `HostTest.mapsThatHaveLostAReplicaRunFirst` and `aMapWhoseOnlyReplicaIsBehindASlowLinkRunsOnThatHost`.
