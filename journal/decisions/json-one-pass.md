# JSON lines in one pass

## Problem

The rollup on JSON lines needed more CPU than DuckDB. A line was visited three times: a vectorized pass indexed its quotes, the parser walked that index and stored the ranges of all
members, and a loop compared each name with a cache. These steps were 54% of the maps in a profile.

## Decision

`JsonLineScanner` treats the text between two values, such as `,"price":`, as a literal. Each literal remembers those that have followed it, so a masked comparison of two words checks
the syntax and finds the columns. Strings and numbers are skipped eight bytes at a time, and other values go to the general parser. Omitted and reordered members only add successors.

The scanner accepts or declines, and has no effect before the line's end. The general parser still gets every declined line, so errors and their texts cannot differ. If a quarter of
a range's objects are declined, as with escaped names or data in names, the range returns to the indexed parser.

## Measurements

`bench/cpu/compare.py DATA json`: first jobs on 24 million events and 4 cores of a loaded machine, three alternating runs. The builds also differ by a few unrelated commits.

| Build | CPU s | To DuckDB, 27.1 (25.8 to 27.5) |
|---|---|---|
| Before | 35.6 (34.9 to 35.6) | 1.31 |
| The scanner, without the index of quotes | 29.9 (29.8 to 33.1) | 1.10 |
| Also the opening quote in the literal, two words instead of three, and a loop for line feeds alone | 27.3 (26.8 to 28.0) | 1.01 |

The target of 0.8 is not met here. On 12 cores the earlier build had measured 1.04, not 1.31; the new one was not run there.
The scanner is now 30% of the job, at 350 ns a line, against 185 ns alone in a loop. The JIT is 14%, reducing 9%, parsing the timestamp and the decimal 9%, and reading 7%.

| Other shapes, 1.8 million lines: map seconds of the fourth job | Before | After |
|---|---|---|
| A nested object and escapes in each line | 3.5 | 2.8 (the first job: 4.6 and 6.9) |
| Members in random order | 4.8 | 3.4 |
| A new name in each line | 3.7 | 5.2, from matching aliases with streams, which two maps have since replaced |

| Tried without gain | ns a line, alone |
|---|---|
| As chosen | 180 to 188 |
| Strings in steps of 16 bytes without a branch | 183 |
| That, and digits one by one | 213 to 230 |

## Checks

Old and new builds gave the same rows, and the same bad records with the same reasons, on 240,000 generated lines with damage, repeated names, other spacing and CRLF.
`JsonLineScannerTest` compares the scanner with the parser on seeded damaged lines.
