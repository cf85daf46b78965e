# `math.nan` reached `reduce` as a copy that equals nothing (partly open)

Found by a model testing the clients. `cost not in (None, math.nan)` was true for an emitted `math.nan`, and the total was NaN. Release 0.3.0 has it too.

**Cause.** `pickle` writes a float by value, and a NaN is found in a container only by its identity.

**Fix.** A value with `math.nan` or `numpy.nan` is pickled again, and they are written by name.

**Test.** `PythonSemanticsTest.nanOfTheMathModuleKeepsItsIdentity`.

**Cost.** On a loaded machine, a tuple of three with a NaN takes 13 µs instead of 0.7 µs, and a list of 100 numbers with one 106 µs. Values without a NaN cost 0.06 µs more.

**Open.** `is` fails for a job's own constant that is a number or a text, as `MISSING = float("nan")`; the manual says that `reduce` gets a copy. The native pickler has
no hook for those types. The pickler in Python has one, but took 18 times as long for that tuple, and nearly every value has a text. `ownNumberOrTextKeepsItsIdentity` is
expected to fail.
