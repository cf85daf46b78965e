# A second load of a side file returned the modified first one

Found by a model testing the clients. `setUp` loaded a price list twice through one helper and discounted one of the results. Both were one object, so
the discount was 0 for 20. Release 0.3.0 has it too.

**Cause.** The cache of parsed files was checked for changes only between tasks.

**Fix.** Each repeated call in `setUp` has its own cache entry, up to four.

**Rejected.** A check at the second call misses a change that follows both. Parsing for every call would make a job that calls `loadSideFile` for each
record, or in a loop, quadratic. So those calls still share an object, which the manual now says.

**Test.** `JobFeaturesTest.twoLoadsOfASideFileInSetUpAreIndependent`.

**Cost.** A `setUp` that repeats a call keeps up to four parsed copies in each executor.
