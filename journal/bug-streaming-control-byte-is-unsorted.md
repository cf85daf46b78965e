# A streaming secondary sort fails for keys with bytes below tab

Found by a model checking the fixes of job programs. With `--key-fields 2 --partition-fields 1`, an identity reducer failed as unsorted for the first fields `a` and `a\x01`. This bug is open.

**Cause.** The sort compares the whole key, in which a tab follows `a`, so `a\x01` comes first. The check of the output compares the first field alone.

**Fix.** None was attempted. `--unsorted-output` omits the check.

**Test.** `StreamingJobTest.secondarySortAcceptsKeysWithBytesBelowTab` is expected to fail.
