# A second load of a side file returned the modified first one

Found by a model testing the clients. `setUp` loaded a price list twice through one helper and discounted one of the results. Both were one object, so
the discount was 0 for 20. Release 0.3.0 has it too.

**Cause.** The cache of parsed files was checked for changes only between tasks.

**Fix.** The job fails if `setUp` has repeated a call and the result has changed when it returns. The manual says that repeated calls return one object.

**Rejected.** The first fix parsed the file again for each call in `setUp`. A model checking it showed a job that relies on the released promise of one
object: its elements had no `equals`, and it billed 0 for 10 (side-file-loads-lose-identity, never released).

**Test.** `JobFeaturesTest.twoLoadsOfASideFileInSetUpAreOneObjectThatMustNotChange`.

**Cost.** The result of a repeated call is hashed once more in each task.
