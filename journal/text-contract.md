# One dialect for each file

## Problem

Version 0.2.0 decided what a line meant from its content, the file's name and the calls that the job had made (see csv-records.md). Each fix added a case, and wrong
rows remained: two of four rows of our own CSV vanished on reading, equal bytes became two keys, `country,US` was taken for a header, the quotes of a pandas TSV joined the key,
and a misspelled `Optional` was null in every row.

Now `LayoutDetector` fixes a `TextLayout` from the options and the first 16 KiB, and nothing later changes it. That deleted `FragmentCheck`, `CsvEvidence`, `SparkEscapeCheck`,
`HeaderMatcher`, `ParsedLines`, the second scanner in `CsvParser`, and their Python twins. The readers did not become shorter, because the contract also needs
options, quoted TSV, decimal commas and the test of what a valid record is.

## What a valid record is

| Option | Result |
|---|---|
| Pass the doubtful line to `map`, and skip it if that throws | Rejected: a job that filters accepts any header, and `map` has side effects |
| Build the job's record from the line | Rejected without a measurement: a second column class at the getters' call sites would stop their inlining |
| **Match the values against the fields' types, once for each file** | Chosen. The header, the titles and the blank row are known at the head, so the reader only compares bytes |

A job that maps lines has no types. Failing on every repeated header would refuse each `getmerge`, so for it a record has a number where the first rows have one.
The first version counted a second table's rows among those first rows, and `id,site` followed by `site,id` then had no numeric column; an existing test caught it.

A reordered header in a table without numbers is a valid record, so it is now data, where 0.2.0 refused it. A job with its own CSV parser gets the lines of an
undeclared file whose first rows are not CSV, without the check for quotes that 0.2.0 had. To narrow that, more first rows count as CSV: ragged ones, and those of a `.log`.

## Reading back our own TSV

A quoted field after unquoted first rows is a bad record, but the writer cannot know at its header whether a row will need quotes.

| Option | Why not |
|---|---|
| Always quote the header, or in files over 16 KiB | Changes the first line of ordinary outputs |
| Spool the file, and quote the header only if needed | Writes every such output twice |
| Read all TSV without a suffix as CSV | 4 MiB of reading ahead for each split of a file without quotes |
| **In TSV without a suffix, unquote a field that holds no tab or LF** | Chosen. The writer refuses those two, so records stay lines |

The seeded round trip found that a quoted field ending in a backslash, beside the bare quotes of a JSON list, reads as Spark's dialect; the writer now quotes all of such a row.
`byte[]` was written in hexadecimal and read raw. pyarrow refused our JSON's `"NaN"` in a column of numbers, so it has no quotes now.

DuckDB and pyarrow read the test's scalar columns equal from all four formats, with two exceptions. DuckDB reads a JSON decimal through a double. Empty text that is not `Optional` stays
unquoted in TSV, for `cut` and for jobs that read by index, so a reader that takes an empty field for null differs.

## Missing columns

Each map reports which columns it found, and the coordinator sums that over the logged winners, so the evidence survives a restart and follows reruns.
The coordinator has no readers, so the check before the first record runs in the client. It leaves out HDFS paths of a job on a cluster: one client
would open every file of the main job before any task starts. A planning task on the workers would close that gap, and was not built.

## Variants and speed

Of the generated variants of the examples' inputs, 52 of 73 in CSV (typed, and by name), 49 of 70 in TSV and 20 of 37 in JSON give the clean result. The others have no rows, or are
refused with the value or the syntax error; none is misread. Random awkward text that pandas, DuckDB, Polars and pyarrow wrote as CSV and TSV, and the first three as JSON, was read equal.

Median thread CPU milliseconds of `bench/run program` over 120 MB of events, on a heavily loaded machine where runs vary by 20%. The two sides ran at the same time.

| Job | 0.2.0 | Now |
|---|---|---|
| `Line` by index, TSV | 91, 103, 105 | 83, 102, 111 |
| The same, both on one core | 104 | 99 |
| `Line` by index, TSV with a header | 113, 143, 146 | 97, 107, 110 |
| `Line` by name, CSV | 185, 196, 207 | 160, 176, 184 |
| Input record, CSV | 124, 169, 172 | 110, 140, 159 |
| Input record, TSV, testing each field for a quote | 111, 148, 152 | 123, 135, 139 |

One vectorized search of each block replaced that test. On one core beside the `Line` job with a header, the input record then took 114 and 121 against 102 and 112.
