# Some sets are still shuffled in address order (partly open)

Found by a model checking the fixes of job programs. A correct job failed as nondeterministic.

**Cause.** Distinct objects with equal pickles tie in the sort, and a subclass of `set` is pickled as a list.

**Fix.** Ties are ordered by their earlier position in the value. Still open are sets of identity-hashed objects that are cyclic, are subclasses, or
tie before their other references. A subclass leaves no opcode, so finding one would need a callback for every object of every value.

**Test.** `PythonSemanticsTest.setOfEqualObjectsHasOnePickle`; `subclassOfSetHasOnePickle` is expected to fail.

**Cost.** None known.
