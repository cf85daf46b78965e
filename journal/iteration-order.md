# Iteration order that varies between JVMs

A job that writes the entries of a `Map.of`, or of a `HashMap` keyed by an enum, looks deterministic and is not. In 20 JVMs
of JDK 25, a `Set.of` of six strings had 8 orders, and 7 with an AOT cache: its salt comes from `System.nanoTime`. A
`HashSet` of six enum constants had 20 orders when the thread had first taken 1 to 20 other identity hashes.

## `Set.of` and `Map.of`: fixed

| Option | Result |
|---|---|
| A JVM option | None exists. The seed is fixed only while a CDS archive is written |
| Overwrite the salt through `Unsafe` | It is `static final`, so compiled code keeps the old value. In 20 JVMs: 1 order if no set had been iterated before, 2 after 100 iterations, 8 after 1,000 |
| `--patch-module java.base` | The JVM then refuses the AOT cache |
| An agent that redefines the JDK's iterators | Depends on private classes. A JVM with an agent also refused a cache made without one |
| Chosen: redirect the job's calls to collections in insertion order | Uses public API only, and also orders a `Set.of` of enums |

`LinkedHashSet` behind an unmodifiable view would have been less code, but needs several times the memory for a large
`copyOf`. Nanoseconds for each operation, the best of 150 passes in each of three JVMs, alternately, on a loaded machine:

| Operation | JDK | Ordered |
|---|---|---|
| `contains`, 2 strings | 9.0 9.7 10.4 | 10.9 11.0 11.2 |
| `contains`, 6 strings | 19.1 22.1 22.8 | 17.2 18.0 17.7 |
| `getOrDefault`, 100,000 strings, half of the lookups absent | 133 360 219 | 73 221 191 |
| Create and iterate a map of 3 | 27.4 37.0 26.6 | 21.5 22.9 25.3 |

The first table held only indexes, and took 14.5 to 16.0 ns in the first row and 352 to 411 ns in the third (without huge
pages). Storing a part of the hash in each slot avoids reading other keys.

The sequential runner and `JobTester` rewrite these calls too, so they are no independent check of this code. The rewriter
changed 154 of the 60,876 classes of the JDK and of the distribution's jars, and the class file verifier found no new error.
Calls by reflection or through a serializable method reference, and collections that the JDK creates itself, keep the salt.

## Hash tables keyed by enums: not fixed

`Enum.hashCode` is final and returns the identity hash, and the JDK's `HashMap` calls it, so no rewriting of a job reaches it.

| Option | Result |
|---|---|
| `-XX:hashCode=2`: every identity hash is 1 | One order, but 100,000 insertions into an `IdentityHashMap` took 11.0, 9.1 and 11.9 s instead of 34, 48 and 40 ms. `ObjectSnapshot` would also miss a replaced object |
| `-XX:hashCode=3`: a sequence | 6 orders in 20 JVMs, because it depends on what the executor ran before |
| Write a hash into each constant's header through `Unsafe` | Not tried. The layout is private to the JVM, and changes with its version and options |
| Replace a job's `HashMap` and `HashSet` by linked ones | Not built. Key types are erased, so every map would pay two references for each entry |
| Refuse a job that has an enum and a hash table | Refuses correct jobs, which only look keys up or sort the result |

A job's totals are affected only if they depend on the order, as a sum of doubles or the choice of a first entry does. A
map that runs twice with different output is reported as nondeterministic; one that runs once is not.
