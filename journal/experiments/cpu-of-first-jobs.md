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

## Again at fff580ef, with a tuned Comet

The same method and kind of VM, with `--seed 9917`. The VM's CPUs waited at most 7 s for the host's in a round. Each comparison alternated DuckDB, e848b7be and fff580ef, and every output's digest equals DuckDB's.

| Workload | e848b7be | fff580ef | DuckDB |
|---|---|---|---|
| `rollup` | 26.4 / 4.41, 21.3 / 1.89, 22.4 / 1.89 | 25.0 / 4.23, 18.2 / 1.69, 20.6 / 1.91 | 27.2 / 1.90, 19.8 / 1.37, 19.4 / 1.30 |
| `wide` | 73.7 / 6.54, 71.1 / 6.18, 63.3 / 5.37 | 60.8 / 5.22, 58.7 / 5.04, 54.7 / 4.66 | 64.4 / 4.65, 62.7 / 4.46, 67.4 / 4.85 |
| `few` | | 6.01 / 0.76, 5.95 / 0.77, 5.79 / 0.70 | 2.57 / 0.18, 2.93 / 0.21, 2.92 / 0.20 |
| `json` | | 24.3 / 2.08, 25.9 / 2.27, 26.8 / 2.29 | 24.6 / 2.06, 20.4 / 1.61, 21.6 / 1.81 |
| `dedup` | 138 / 12.0, 155 / 13.5, 145 / 13.0 | 138 / 11.1, 136 / 11.6, 120 / 10.4 | 73.0 / 5.08, 80.2 / 5.80, 67.7 / 4.76 |
| `join` | 134 / 12.4, 132 / 11.8, 129 / 12.3 | 119 / 12.6, 106 / 9.41, 95.4 / 8.61 | 25.1 / 1.87, 24.2 / 1.83, 23.4 / 1.79 |
| `inner-join` | | 57.3 / 6.55, 60.8 / 7.28, 53.5 / 6.30 | 24.8 / 1.86, 23.3 / 1.81, 22.6 / 1.69 |
| `hour` | | 7.58 / 2.25, 5.30 / 1.04, 5.14 / 0.92 | 1.44 / 0.23, 1.42 / 0.22, 1.29 / 0.20 |
| `small` | | 2.33 / 0.59, 2.25 / 0.57, 2.76 / 0.61 | 1.68 / 0.15, 1.97 / 0.17, 1.80 / 0.16 |
| `python` | | 115 / 12.9, 102 / 11.7, 108 / 12.1 | 2.11 / 0.22, 2.28 / 0.23, 2.04 / 0.19 |
| `python-aggregates` | | 91.4 / 6.32, 90.2 / 6.22, 87.4 / 6.00 | 1.82 / 0.16, 1.68 / 0.15, 1.63 / 0.14 |
| `python-batch` | | 129 / 8.41, 134 / 8.69, 139 / 9.09 | 20.1 / 1.40, 20.2 / 1.37, 18.8 / 1.31 |

The process pool took 72.7 / 6.39, 71.7 / 6.36, 68.5 / 6.28.

The other 16 cores ran `--comet --off-loopback`, with `--comet-option=-Dspark.comet.batchSize=32768` and `--comet-option=-Dspark.comet.exec.aggregate.skipPartial.enabled=true`.
The last column is a separate session without those two options, whose outputs were not checked.

| Workload | fff580ef | Comet, tuned | DuckDB | Comet, untuned |
|---|---|---|---|---|
| `rollup` | 26.6 / 3.74, 22.0 / 1.92, 23.9 / 2.18 | 37.4 / 3.21, 34.6 / 3.03, 36.6 / 3.29 | 33.6 / 2.70, 23.1 / 1.57, 21.9 / 1.47 | 41.8 / 3.76, 41.6 / 3.70, 39.5 / 3.61 |
| `wide` | 69.9 / 6.18, 70.7 / 6.12, 67.0 / 5.88 | 118 / 10.1, 122 / 10.1, 114 / 9.74 | 55.4 / 3.72, 51.6 / 3.53, 54.9 / 3.90 | 128 / 10.5, 116 / 9.53, 121 / 9.68 |
| `json` | 20.7 / 1.74, 22.9 / 1.87, 20.6 / 1.75 | 75.6 / 6.04, 90.1 / 7.39, 106 / 8.62 | 21.2 / 1.64, 21.8 / 1.62, 18.6 / 1.50 | |
| `dedup` | 144 / 11.6, 133 / 13.6, 128 / 10.6 | 184 / 13.8, 169 / 13.0, 143 / 10.9 | 71.9 / 4.98, 70.7 / 4.88, 67.5 / 4.68 | 250 / 18.8, 232 / 16.9, 247 / 18.9 |
| `join` | 120 / 10.2, 97.2 / 8.53, 106 / 9.23 | 94.6 / 7.62, 79.5 / 6.49, 76.0 / 6.18 | 24.3 / 1.70, 21.8 / 1.58, 20.9 / 1.52 | |

- **The rollup's 0.81x of DuckDB's CPU did not repeat.** DuckDB needed 19.8 CPU s instead of 26.7, and e848b7be 22.4 instead of 21.5, which is 1.13x. fff580ef is at 1.04x. The first measurement's host was busier; whether that slowed DuckDB more was not tested.
- **The earlier ratios to Comet were against an untuned Comet.** The two options cut its de-duplication from 247 to 169 CPU s, so Millrace needs 0.79x instead of 0.54x. They cut its rollup from 41.6 to 36.6.
- From e848b7be to fff580ef, the medians of CPU time fell by 8% for `rollup`, 18% for `wide`, 6% for `dedup` and 20% for `join`. The ranges of `rollup` and `dedup` overlap.
- `wide` is at 0.91x of DuckDB's CPU in the first table, and 1.27x in the second, where Millrace encrypted its shuffle and DuckDB was faster. So it still shows no lead.
- The first `rollup` of the VM took 3.7 to 4.4 s in both builds, and the first `hour` 2.25 s. The cause was not found.
- Comet's fallbacks were read in a separate run on one partition of other data. On Parquet only the writing of the text output is not native. On JSON, the scan and the aggregation run in Spark.
