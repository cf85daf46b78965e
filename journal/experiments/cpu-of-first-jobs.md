# The CPU of first jobs, after the shared executor and the generated fold

`bench/cpu/compare.py --runs 1` on the data of `generate.py --events 100000000 --json-events 24000000 --seed 8802`, alternating between 0.4.0 and c781afed three times on an AMD EPYC VM of 32 cores.
Two comparisons ran at once, each on 16 cores. Every output's digest equals DuckDB 1.5.1's. Cells are CPU seconds / wall seconds of the three runs.
The VM's CPUs waited about 200 s for the host's in each first run, and 62 s in the second run of c781afed.

| Workload | 0.4.0 | c781afed | DuckDB, beside c781afed | Comet |
|---|---|---|---|---|
| `rollup` | 79.3 / 5.39, 71.8 / 4.71, 66.0 / 4.27 | 23.0 / 2.02, 21.5 / 1.85, 20.7 / 1.76 | 28.7 / 2.82, 26.7 / 1.84, 24.9 / 1.67 | 55.0 / 5.88, 44.1 / 3.91, 43.6 / 3.92 |
| `wide` | 194 / 13.8, 173 / 11.8, 153 / 10.4 | 72.6 / 6.08, 63.5 / 5.43, 60.9 / 5.17 | 69.2 / 4.80, 67.9 / 4.65, 51.9 / 3.55 | 154 / 13.4, 159 / 13.8, 140 / 11.6 |
| `dedup` | 331 / 26.0, 249 / 18.8, 251 / 18.9 | 158 / 13.7, 146 / 12.8, 144 / 12.7 | 78.8 / 5.30, 63.7 / 4.39, 66.4 / 4.61 | 287 / 21.2, 250 / 18.7, 246 / 18.5 |
| `join` | 302 / 23.2, 213 / 15.1, 209 / 14.9 | 151 / 18.6, 121 / 12.0, 126 / 12.3 | 29.7 / 2.31, 25.9 / 1.95, 25.6 / 1.93 | |
| `small` | 28.1 / 2.13, 21.5 / 1.57, 24.6 / 1.78 | 3.50 / 0.81, 2.82 / 0.63, 2.94 / 0.64 | 1.91 / 0.17, 1.73 / 0.15, 1.70 / 0.15 | |
| `hour` | | 7.79 / 1.53, 7.66 / 1.58, 6.22 / 1.20 | 1.68 / 0.32, 1.76 / 0.38, 1.71 / 0.38 | |
| `json` | | 32.4 / 2.76, 27.0 / 2.30, 26.0 / 2.27 | 26.0 / 2.20, 27.5 / 2.76, 25.0 / 1.98 | |
| `few` | | 11.1 / 1.11, 12.1 / 1.33, 10.7 / 1.03 | 3.18 / 0.22, 2.71 / 0.18, 2.89 / 0.19 | |

The warm text rollup (`bench/run compare rollup --size 4g --seed 8803`) took 1.15, 0.87 and 0.93 s on 0.4.0, and 0.84, 0.80 and 0.81 s on c781afed.

What the figures leave out:

- The client's 2.5 to 3.8 CPU s, most of it for compiling the job.
- A new executor's idle warm-up, which is now on by default from 8 slots, and ends before the timed job.
- Compression and encryption of the shuffle, which are off on loopback. The target against Comet has them on.
- Python, whose path has not changed.

In the quiet third run, `wide` needed 1.17x DuckDB's CPU, so its median of 0.94x shows no lead. The join and de-duplication keep only 10 to 11.5 of the 16 cores busy.
