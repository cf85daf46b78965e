# Design review

The review followed one record (reader, codecs, sort, segments, reduce, reconciliation, commit) and one failure (slot,
fetcher, winner selection) through the code. It also searched the whole tree for repeated blocks, cycles between packages,
unreferenced methods and packages without a description. It did not read every file.

| Finding | Outcome |
|---|---|
| Static state could still depend on scheduling, in four ways | [Fresh state for each task](state-between-tasks.md) |
| A multi-line CSV record could be misread | Fixed; see below |
| The benchmarks ignored the order of a key's values | A second checksum weights each row's hash by its index within its key. It costs one multiplication for each row |
| Five cycles between packages | Four classes moved, and a test forbids cycles. One remains: the training run calls the command line that started it |
| Two port allocators, two recursive deletes, two exceptions with one name, and polling loops in the unit tests of three modules | One of each; the unit tests use Awaitility |
| Other repeated blocks of six or more lines | The 60 largest are mostly option declarations, constructors and examples, and stay |
| Unreferenced methods; packages without a description | None |
| `JobQueue`, the largest class at 376 lines, also holds the express quota | Not split: the quota is one of its sort orders |

## Multi-line CSV records

A job that filters raw lines before it parses them never parses the two lines with an odd number of quotes, and takes the
lines between them for records. The check missed this in a file not named `*.csv` if the job parsed through `Text`, or if
no split both held such a line and parsed one.

- Refusing every odd line in a job with a CSV call would refuse a log beside the CSV file for one `5" disk`.
- Deciding exactly needs the results of all splits, or a scan back to the start of the file.
- Chosen: refuse a line that is well-formed RFC 4180 fields followed by an open quoted field. That depends on the line
  alone. Only odd lines are examined, and only in jobs that contain a CSV call.

The delimiters come from the job's bytecode, because assuming all common ones refuses a tab-separated log with a
truncated quoted field. Allowing tabs in unquoted fields would refuse logs in which one column holds a CSV list.

That left a record that breaks RFC 4180, with a quote or a tab in an earlier unquoted field: it was misread if one split
held its first line and another parsed its inner lines. Each map now reports, for each file, whether it is known to be CSV
and the offset of its first unbalanced line. The coordinator and the sequential runner fail a job in which one file has
both, so the verdict no longer depends on the split size. A log never gets the first flag. It costs four bytes of the log
for each CSV range.

A second gap appeared while writing the test. A line with an even number of quotes had to be open under every delimiter of
the job, so a second delimiter hid it, and in Python any `";"` or `"|"` literal counts as one. It is now a fragment if it is
open under one delimiter and an RFC 4180 record under none.

Of 66 variations of a small CSV file, as spreadsheets and people save them, one gave another result without a message: an
appended row of totals, which is a well-formed record.

## The data path against an independent oracle

After the changes to the sort and the key table, 168 jobs of six kinds ran on a real cluster with 64 MB and 512 MB a task,
and were compared with results computed in Python. They had 1 to 300,000 keys, common prefixes that changed between
files, values of up to 140 kB, partial sums outside `long`, and jobs that keep the views that they receive. None differed
in rows or in order.

## The tests on two cores

`taskset -c A,B bin/test` passed in 34 minutes, and needed no change for it. The wrong guess was that the slowest tests
wait. They compute: the two cores were 5% idle during `SingleFaultIT`, which takes a third of the time and starts at least
ten JVMs for each of its 28 cases. Other work shared the cores during part of that measurement. Fewer nodes, a shared
cluster or a cheaper JIT compiler would change what the fault tests exercise, so they stay as they are.
