# A repeated initializer added to a library that was kept (partly open)

Found by a model testing the clients. A static initializer filled an in-memory table of H2, and the rates were 5, 10, 15 and 20 in four splits. A lazy
singleton did the same. Release 0.3.0 has it too.

**Cause.** The engine loaded the job's own classes again for each task, and kept the libraries unless the second initialization threw.

**Fix.** The libraries are discarded with the own classes if a static initializer reaches one, also through `DriverManager` or `ServiceLoader`, or if any of their
methods does and more than a counter has changed. Common libraries without such state, such as Jackson and Gson, are exempt. The trial run of lazy
initializers is gone.

**Rejected.** The first fix looked for the bytecode of a lazy singleton. A model checking it found four common forms that it missed, such as `containsKey`
and `put` (lazy-cache-still-doubles-library-state).

A library that has locked a file or uses JNI is kept, as in release 0.3.0. Its new copy could not open an H2 file that the old one
still held (reloaded-library-keeps-file-lock, found by a model checking the fix and never released).

**Test.** `LibrariesTest.repeatedInitializationDoesNotAddToALibrary` and `libraryThatHoldsAFileLockIsKept`.

**Cost.** Such a job, which already loaded its own classes for each task, now also loads and compiles its libraries again, which [was measured](state-between-tasks.md) at 0.1 to 0.3 s for each task with Gson or Jackson, and
at 1.8 s with H2 on a loaded machine. What `setUp` or `map` stores in a
library unconditionally still reaches later tasks, as the manual says.

**Open.** `if (callCount++ == 0) open()` looks like a job that only counts in a static field, for which the manual promises that libraries are kept.
A library that is kept for a lock or JNI is filled again too.
`LibrariesTest.initializationUnderACounterDoesNotAddToALibrary` is expected to fail.
