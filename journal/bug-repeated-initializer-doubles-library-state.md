# A repeated initializer added to a library that was kept

Found by a model testing the clients. A static initializer filled an in-memory table of H2, and the rates were 5, 10, 15 and 20 in four splits. A lazy
singleton did the same. Release 0.3.0 has it too.

**Cause.** The engine loaded the job's own classes again for each task, and kept the libraries unless the second initialization threw.

**Fix.** The libraries are discarded with the own classes if a static initializer reaches one, also through `DriverManager` or `ServiceLoader`, or if a method
does that may initialize a static field lazily: it stores an object or a flag in one, or calls `computeIfAbsent` or the like. Common libraries without
such state, such as Jackson and Gson, are exempt. The trial run of lazy initializers is gone.

**Test.** `LibrariesTest.repeatedInitializationDoesNotAddToALibrary`.

**Cost.** Such a job, which already loaded its own classes for each task, now also loads and compiles its libraries again. What `setUp` or `map` stores in a
library unconditionally still reaches later tasks, as the manual says.
