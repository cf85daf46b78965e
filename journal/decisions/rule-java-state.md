# A job's classes and libraries are reused together

**Problem.** Release 0.4.0 loaded a job's own classes again for each task and [kept its libraries](state-between-tasks.md), so an initializer could fill a library twice: an H2 job
committed 50 for 20. Heuristics then reloaded the libraries, except beside a counter, a lock, JNI or a list of known libraries. Each exemption had its own wrong result.

**Rule.** One loader defines both. It is kept while the own static state is provably unchanged or declared `@SharedAcrossTasks`. If discarded classes hold a thread,
a lock, a socket or a native library, the next task gets a new JVM. An instance may call `loadSideFile` once for each file and shared parser.

## Options

| Question | Option | Verdict |
|---|---|---|
| What starts fresh | A JVM for each task | A prototype took 233 CPU s for 43 with Jackson, and 121 for 14 with a static array (4 GB, 128 MB splits) |
| | A loader for each task of any job with static fields | 78 and 23 s in that prototype. A constant table would pay too |
| | **A loader, unless the state is provably unchanged** | Chosen |
| The proof | A callback in each initializer, and a snapshot of each class | The release's way. An initializer that runs in mid-task needed snapshots around it and a list of harmless libraries |
| | **A snapshot of the job's class, and bytecode for the others** | Chosen. The job's class is initialized before any task code. A read-only array in another class now needs the annotation |
| Descriptors | Any new one | Not built. The engine keeps connections and unsynced outputs beyond a task, and a descriptor does not name its opener |
| | Locks and bound sockets, from `/proc` | The first version. A static connection to a server with one session made the second task time out |
| | **Locks, and any new socket if a discarded class uses a socket class** | Chosen. The engine never locks, and its own sockets can only cost a JVM. An open file excludes nobody, and the garbage collector closes it |
| `--sequential` | A child JVM for each job with libraries | Not built. Each such run would pay for it |
| | `execv`, and then a temporary cluster with one slot | The first version. Such a run was no independent reference, and printed a cluster's summary |
| | **`execv`, and then a child JVM for each task** | Chosen. The client holds the lock, so it must restart. A task and its result are plain data, and the child runs the same sequential code |
| A repeated `loadSideFile` | One object, or two | [Each broke correct jobs](../bugs/side-file-second-load-is-modified.md), so the call is refused. Lookup tables are immutable, and capturing parsers are not shared |

Prefix verification ran before the real run, in the same JVM, where a trial's lock would fail it. It now runs afterwards, and is left to a second attempt if
the real run has abandoned something.

**Failed attempt.** Reloading each job that refers to `System.setProperty` also reloaded jobs that never call it. An initializer that passes the proof reads no property, so
a comparison after the task is enough.

## Cost

CPU seconds of the worker and its executors, for three alternating runs after one warm-up, with totals checked against Python. One worker had four slots, pinned to eight cores with
`taskset`, without ahead-of-time caches. The machine was shared, with a load average of 18 to 60. The jobs are `NoLibrary` and `WithJackson` of `bench/jobs/libraries`.

| Job | Input | Release 0.4.0 | This rule |
|---|---|---|---|
| No static state | 1 GB in 128 MB splits | 7.7 7.7 9.3 | 7.7 7.8 8.0 |
| | 32 MB in 320 KB splits | 1.8 1.5 1.3 | 1.6 1.7 1.8 |
| Static `ObjectMapper` | 1 GB | 19.3 22.8 20.3 | 27.3 26.5 22.5 |
| | 32 MB | 10.5 8.8 8.0 | 72.8 67.9 77.7 |
| The same with `@SharedAcrossTasks` | 1 GB | | 20.4 21.9 18.1 |
| | 32 MB | | 14.6 13.7 16.8 |

The first two rows are a series of their own. In the other series each job followed an unannotated one, and the small job without state then took 4.3, 4.4 and 3.8 s against 1.1, 1.1 and 0.7 s.
The cause is below; it can also inflate the last row.

Under `--sequential`, with a load average of about 50, four one-line splits gave the right total with a static connection to H2 in memory (15 s), to an H2 file (45 s), to SQLite (36 s),
to an HSQLDB file (70 s), and to one that was shut down (19 s). The second to fourth started again on executors, in the first version. A job with a static counter that read and wrote HDFS replaced no executor.

## Test by a model that did not write the rule

Each job filled a library once under a static guard, so that its total was known, and ran with five splits under `--sequential`; most also ran on a cluster with one slot.

| Input | Result |
|---|---|
| `SymbolLookup.libraryLookup` of a C library with a counter, and a combiner | **Wrong:** 1200 for 600. The combiner's classes were new, but `dlopen` returned the mapper's library. Now each later loader of a JVM gets a copy of the file, as with JNI, and a bare name is refused there. The C library and the rest of the default lookup belong to the JVM, and stay shared |
| A static connection to a server with one session | The second task timed out. Now it gets a new JVM |
| A static lock with a combiner, or with `--total-order` | Fails, as the rule says, but only the library's exception was shown. The message now names the lock and the edits. Release 0.4.0 failed with `--total-order` too |
| A pipeline with a lock, a checked key and `--json`; a thread or a native library with `--total-order`; an H2 file | Right, in child JVMs. Seven tasks took 11 s for 3 s without a restart, at a load average of about 40 |
| An open reader and writer, a constructor that counts, initializers that read a temporary locale or property | Right |
| Enum switches in a helper class | Right, and not reloaded |
| A read-only array, a `Comparator` or an enum's map of names in a helper class | Right, but reloaded, and submission names the field. An enum's constants then need the annotation too. A snapshot would need the class to be initialized before the task, which reorders its superclasses' initializers, so it was not built |

The slow job without state had run on new executors. Discarded copies of Jackson filled 130 MiB of metaspace, at which the worker replaces an executor. In one series on a shared machine (four slots,
pinned to eight cores, totals checked against Python), the job took 1.5 CPU s before any reloading job, 1.1 s after one that replaced no executor, and 3.9 and 5.0 s after two that did. Its next runs took 0.9, 1.3 and 1.9 s.

Two blemishes remain. Each child repeats the note about reloading, and a restart after the sampling of `--total-order` leaves that sampling's copies of a native library in the temporary directory.

## Test after tasks began to share a JVM

Eleven jobs ran on one worker with six slots and under `--sequential`, with ten splits and `--verify off`.

| Static field | Result |
|---|---|
| `SimpleDateFormat`, `Matcher`, `MessageDigest`; a `StringBuilder` in a record or an enum; an enum constant with a body; a `SimpleDateFormat` or a `HashMap` with `@SharedAcrossTasks` | Equal. The annotation permits reuse by later tasks, but never a shared JVM |
| `Pattern`, `Map.of`, `DateTimeFormatter`, enums | Equal |
| A `BigDecimal` that refers to a subclass with a mutable field | **Wrong:** the declared type passed as immutable, so all threads changed one object |
| `Tier DEFAULT = Tier.FREE` in an interface with a default method, which the enum `Tier` implements | **Wrong** in both runs. Java gives null only if `Tier` is initialized first, and later tasks kept the first task's value |

Both had one cause: the proof of a pure initializer ignored the supertypes of the classes that it uses. It now includes them. That also reloads a job whose interface
has no default method and holds a constant of an implementing class, which is not a cycle in Java. Submission names the field.
