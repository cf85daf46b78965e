# A sentinel lost its identity in reduce

Raised by a model testing the kinds of job, and reproduced on release 0.3.0. `map` emitted `REFUND = object()`, and `value is REFUND` was false in
`reduce`, which counted no refunds.

**Cause.** `pickle` makes a new object, and an object without `__eq__` equals no copy of itself.

**Fix.** After an import, the runner lists such objects among the names, classes and small containers of the job's own modules. A value that holds one
is pickled with its path and its state. The reader returns the object at that path if it has the same state, and a copy otherwise, so a global that `map`
modifies still arrives as it was emitted.

**Later finds**, by a model checking the fix. A `reduce` that adds to its first value doubled `ONE = Count(1)` with each value, 512 for 10
(python-constant-is-modified-by-reduce, never released). An object is now copied if a function of the job assigns to one of its attributes, and a task
fails if a constant has changed in another way. Constants with a `Decimal`, of an abstract base class, or in a namespace, a `namedtuple` or a table of 249
were still copied (python-constant-still-loses-identity), and no longer are.

**Rejected.** A reducer in `copyreg` would also change the job's own `copy.deepcopy`. Refusing every `object()` would fail instances that hold one privately.

**Test.** `PythonSemanticsTest.constantWithoutEqualityKeepsItsIdentity`, `constantThatReduceModifiesIsCopiedOrFailsTheJob` and `globalThatMapChangesArrivesWithItsEmittedState`.

**Cost.** A value whose pickle names the class of such a constant is pickled twice. Objects with mutable attributes, and those of installed libraries, are
copied, as the manual says.
