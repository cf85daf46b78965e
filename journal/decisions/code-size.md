# The size of the main sources

The main sources had 131,687 lines, against a budget of 125,000. The question was how much of the difference is
repeated or dead. The answer is under a tenth: **the budget cannot be met without removing features.**

The lines were 12,080 imports, 13,936 blank lines, 12,006 comment lines and 93,665 others.

## Searches

| Search | Found |
|---|---|
| Equal runs of 42 tokens, with variable names, strings and numbers ignored | 42 pairs of about 8 lines. Half are lists of constants or declarations |
| Methods and fields that no bytecode in the main sources refers to | One dead method. The rest are called by generated code, picocli, Jackson or users' jobs, or are short overloads for tests and benchmarks |
| Constants that are declared and never named | None |
| System properties that switch a mechanism | None |
| Fields of `*.proto` without a reader or a writer | None that is dead: two are read from old logs |
| Interfaces with one implementation | 34. Each is a part of the API, a port of a state machine that its simulation replaces, or keeps a package or a class out of a cycle |
| Code for old releases | About 20 places. Nearly all read stored data |
| Reading about 38,000 lines | At most 1 removable line in 100 |

The reading covered `core.job`, `core.graph`, `core.status`, `coordinator.http`, `api.internal`, `table.commit`, `table.directory`,
`table.listing`, `table.predicate`, `format.filter`, `runtime.bytecode`, `runtime.javajob`, `runtime.output`, `runtime.sequential`, most of
`coordinator.server` and `cli`, and parts of `format.text` and `storage.hdfs`. Only the mechanical searches saw the rest.

## Removed

These changes and those under "Cycles of classes" removed 312 lines net.

- The scaffolding that the two call optimizers, the two compiler listeners, the two partitioned writers and six `ClassValue`s each had.
- Second copies of the commit's helpers: the normal form of a column's name, the nearest existing ancestor, the test for a path that another user hides, and SHA-256.
- The fields and constructors of 24 classes that only held their arguments, which are records now.
- The second enum of kinds. `Field` uses `DataType.Kind`, and remains as the projection of a column, with its nullability. This saved no lines.
- Serial version IDs of exceptions that are never serialized.

## Suspected, and kept

| Suspect | Why it stays |
|---|---|
| The typing rules of `--where` in `SchemaCheck`, `PathPruner` and `LeafBinder` | They share `Literal`'s conversions. One refuses a predicate by Iceberg's type names, one compares a directory's text, and one builds a typed comparison. A common table would be longer than the 12 lines that it replaces |
| `cli.sequential` beside `runtime.sequential` and the coordinator's checks | They already share `OutputCommit`, `OutputPreparation`, `TableScan` and `ColumnCheck` |
| `JobExplanation` and `ReadEstimate` | The first sums and prints what the second reads from footers, with the reader's own binders |
| Three checks of `Text` against `String` | The compiler's trees, a jar's bytecode and the running job show different types. Removing a static one would move an error from the submission into a task |
| `RoutingStorage`, 325 lines of delegation | A dynamic proxy would save about 200, but hide which calls S3 supports, and add its generation to each process's start |
| The status records | They are the HTTP API's schema |

Importing `java.base` as a module would delete about 5,000 lines, and generating the 858 plain getters about 3,400. Neither removes any logic, so neither was done.

These parts serve only speed or convenience, and are what a smaller budget would cost:

| Part | Lines |
|---|---|
| Millrace's own HDFS block reader and writer | 2,703 |
| Its Parquet writer | 1,095 |
| `generate` and `demo` | 860 |
| Warming up, and the start-up caches | 742 |
| End estimates | 733 |
| Its gzip decoder | 626 |
| The static checks of `Text` against `String` | 344 |
| Rewriting `split` and `truncatedTo` | 282 |

## Cycles of classes

| Package | Before | After | How |
|---|---|---|---|
| `core.job` | 13 | None | Two constants moved down. `JobRestart`, `InputListings` and `RerunComparison` get what they call, in place of the registry or the driver. `JobStatuses` has the views of logged records |
| `runtime.javajob` | 18, 8 and 2 | 4, which the decoding of results added later: `JobCode`, `StageCode`, `ResultFactory`, `ResultRows` | `JobLoops` has the copies of the loops, which `JobCode` had. `JobLoading` has the steps that loads share, and no class loader knows its subclasses |
| `core.graph` | 12 | 12 | Kept. A job, its stages, tasks, attempts and assignments refer to each other, and the scheduler walks these references in both directions. IDs in their place would add a look-up to each step, and remove nothing |
