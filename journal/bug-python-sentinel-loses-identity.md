# A sentinel lost its identity in reduce

Raised by a model testing the kinds of job, and reproduced on release 0.3.0. `map` emitted `REFUND = object()`, and `value is REFUND` was false in
`reduce`, which counted no refunds.

**Cause.** `pickle` makes a new object, and an object without `__eq__` equals no copy of itself.

**Fix.** After an import, the runner lists such objects among the names, classes and small containers of the job's own modules. A value that holds one
is pickled with its path and its state. The reader returns the object at that path if it has the same state, and a copy otherwise, so a global that `map`
modifies still arrives as it was emitted.

**Rejected.** A reducer in `copyreg` would also change the job's own `copy.deepcopy`. Refusing every `object()` would fail instances that hold one privately.

**Test.** `PythonSemanticsTest.constantWithoutEqualityKeepsItsIdentity` and `globalThatMapChangesArrivesWithItsEmittedState`.

**Cost.** A value whose pickle names the class of such a constant is pickled twice. Objects with mutable attributes, and those of installed libraries, are
copied, as the manual says.
