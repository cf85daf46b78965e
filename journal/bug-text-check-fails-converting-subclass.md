# The Text check failed correct jobs

Found by a model checking the fixes of job programs. It failed a `get` that falls back to `key.toString()`, a `contains` over a converting `indexOf`,
and a generic record of the JDK. It came with the fix of [text-misses-string-in-map-subclass](bug-text-misses-string-in-map-subclass.md), and was
never released.

**Cause.** It knew only the called method's name, and could not open the JDK's fields.

**Fix.** An overriding lookup that converts is not checked inside; lookups that the JDK implements through an override count as overridden; the JDK's
records are skipped. A generic record's constructor still runs once more if the compared types differ.

**Test.** `TextComparisonTest.correctJarRuns`.

**Cost.** A miss inside an override that calls `toString` for another purpose is not found.

**Open.** `TextComparisonTest.missInAnOverrideThatCallsToStringForAnotherPurposeFails` is expected to fail.
