# State between tasks

Executors run many tasks, so anything that outlives a task can make a result depend on scheduling. The independent check
found three such cases.

| Case | Observed | Now |
|---|---|---|
| A `static final` set that removes duplicates | The cluster committed 30 and the sequential run 5, with only a warning | The job fails and names the field |
| `System.setProperty` in `map` | A later job read the value | Each job has a copy of the properties |
| A streaming mapper, as root, appends to a shipped file | Later tasks read the addition | Length and modification time are compared around each attempt, and the job fails |

Options for static objects:

- Refusing every static field of a mutable type would also refuse constant tables such as `static final int[] DAYS`.
- A class loader for each task would discard JIT-compiled code, and would still commit a total that depends on the split
  size, where the author meant one set for the whole job.
- Chosen: hash the objects reachable from the fields that submission names, before an executor's first task of the job and
  after each task. A job without such fields pays nothing. The cost for large tables was not measured. A static
  memoization cache now fails too, because it cannot be told from state that affects the result.

Parsed side files had the same gap: only their size was compared. They now get the same hash, except for lookup tables,
which are immutable.

JDK and library objects other than arrays, collections, maps, atomics and text are not inspected, because formatters and
parsers fill internal caches. State in such an object still gets only the warning. The second check found the common
case, a seeded static `Random` (29,255 on the cluster, 30,308 sequentially), which submission now refuses.
