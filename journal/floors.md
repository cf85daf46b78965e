# Checking the floors against the release

After the scheduler, shuffle, class loading, aggregates and text readers were rewritten, no workload of release 0.1.0 (cd2fa54) may
be more than 10% slower with the same job source. The examples now parse timestamps and validate event types, so the release's
examples ran on both sides, and the new ones ran separately. All runs are from fresh VMs of 32 AMD EPYC cores that ran nothing else, but whose
hosts had other tenants. "Steal" is the time for which a VM's CPUs waited for the host's.

## First series: 9c9934f

`bench/run compare rollup plain strings regroup many_tasks tiny --peers none`, the two commits in turn. Each group is one cluster's three warm
jobs, in seconds. The release's third pass timed out under 1,795 s of steal, and its first had 86 s.

| Workload | Release | 9c9934f, the release's examples | 9c9934f, its own examples |
|---|---|---|---|
| `rollup` | 1.32 1.34 1.20; 0.92 0.91 0.82 | 1.14 1.18 1.11; 1.22 1.25 1.32; 1.28 1.21 1.17 | 1.09 1.16 1.13; 1.02 1.06 1.03 |
| `plain` | 1.41 1.27 1.18; 0.96 1.10 1.03 | 1.27 1.21 1.26; 1.50 1.52 1.39; 1.42 1.36 1.42 | 1.62 1.48 1.44; 1.23 1.39 1.25 |
| `strings` | 2.50 2.52 2.45; 1.88 1.84 1.83 | 2.15 2.28 2.17; 2.61 2.46 2.40; 2.23 1.94 1.90 | 2.73 2.70 2.65; 2.21 2.21 2.08 |
| `regroup` | 3.76 3.45 3.57; 2.92 3.41 2.90 | 3.30 2.97 3.08; 3.11 3.02 2.97; 3.06 2.99 2.94 | |
| `many_tasks` | 3.42 3.38 3.33; 5.08 5.11 4.91 | 4.33 4.00 3.83; 4.00 4.02 4.02; 4.15 4.10 3.92 | |
| `tiny` | 0.188 0.123 0.106; 0.143 0.155 0.154 | 0.140 0.119 0.128; 0.202 0.133 0.105; 0.134 0.113 0.122 | |

The release differed from itself by up to 1.5x, also without steal, so this series cannot resolve 10%.

`many_tasks` was the main suspect. `perf record` of three warm jobs of 2,500 x 1,000 tasks on a loaded machine gave 24,880 samples for the release and 26,245 for c13c1e1.
Merging map outputs cost 2,265 and saved 3,202 in the threads that serve and fetch. Map threads rose from 6,677 to 7,578, executor readers from 1,362 to 1,723, and the JIT compiler from
2,582 to 4,074.

## The coordinator, the night and libraries: c13c1e1

| Command | Output | CPU and steal, s |
|---|---|---|
| `scheduler` | Offered 10,000 a second: 8,888 assigned, p99 1,454 ms. Offered 40,000: 10,683. Peak RSS 1,672 and 1,806 MB | 873 and **1,316**, with the next row |
| `scheduler --workers 2000 --jobs 1 --maps 300000 --reducers 2000 --rates 20000` | 18,747 assigned a second, p99 201 ms, 302,020 attempts for 302,000 tasks, peak RSS 1,151 MB | |
| `failover` | 2.94 and 3.26 s; 22,017 attempts for 22,000 tasks, no reruns of finished tasks | 450 and 133, with the next row |
| `libraries` | None 1.93 1.56 1.57; Gson 4.08 3.40 3.28; Jackson 4.36 3.91 3.91; protobuf 3.29 3.01 3.06; Log4j2 2.92 3.02 2.85 | |
| `night --seconds 60 --seed 1` | Slots 99.4% busy; billing 0.94x median, 0.98x worst; small jobs 1.95x median, 3.56x p99, 5.60x worst | 2,313 and 554 |

That `scheduler` row is void because of the steal. Both commits then ran once on another VM, with under 8 s of steal:

| | Release | 3c97518 |
|---|---|---|
| Offered 10,000 a second: assigned, p50, p99, peak RSS | 9,587, 0.7 ms, 16.1 ms, 1,815 MB | 9,576, 0.7 ms, 24.9 ms, 2,103 MB |
| Offered 40,000: assigned, peak RSS | 24,722, 2,109 MB | 22,832, 1,968 MB |
| Attempts for 297,690 tasks, in the two passes | 297,690 and 297,796 | 298,296 and 298,296 |
| `one_key`, 1 GB, 128 MB a task, one cold job | 12.6 s, 24 CPU s | 12.9 s, 45 CPU s |

`one_key` at 4 GB and `compare cold gzip csv json` were cut off on both sides by timeouts of 60 and 90 s, which did not allow for generating and verifying the data. They gave no figures.

## Final series: 69e7117

Under 3 s of steal in each pass. The release's examples on both sides. Each group is one cluster's three warm jobs, with the median job's CPU seconds in parentheses.

| Workload | Release | 69e7117 |
|---|---|---|
| `rollup` | 1.04 1.02 1.06 (15.0); 1.03 1.06 1.02 (14.6); 0.97 0.99 0.99 (13.7) | 1.25 1.26 1.24 (17.4); 1.23 1.18 1.25 (16.3); 1.09 1.14 1.10 (14.4) |
| `plain` | 1.30 1.14 1.20 (16.4); 1.20 1.27 1.27 (17.9); 1.28 1.26 1.14 (17.4) | 1.69 1.38 1.28 (18.9); 1.49 1.34 1.41 (19.2); 1.34 1.29 1.24 (16.9) |
| `strings` | 2.43 2.42 2.32 (34.4); 2.40 2.48 2.43 (34.6); 2.05 2.06 2.23 (28.8) | 2.48 2.47 2.30 (34.9); 2.46 2.56 2.33 (33.7); 2.50 2.09 2.14 (28.5) |
| `many_tasks` | 3.77 3.56 3.48 (47.8); 3.80 3.64 3.43 (49.2); 2.97 3.19 3.21 (42.9) | 4.91 4.84 4.69 (60.7); 5.12 5.06 4.79 (63.5); 4.58 4.28 4.38 (53.8) |
| `regroup` | 3.79 3.47 3.53 (50.8) | 3.60 3.87 3.72 (54.9) |
| `tiny` | 0.182 0.128 0.111 (0.9) | 0.167 0.163 0.108 (1.6) |
| `hot_key`, 2 GB | 2.84 2.77 2.80 (14.5) | 2.43 2.20 2.31 (17.8) |

With the commit's own examples:

| Workload | Millrace | Spark | DuckDB |
|---|---|---|---|
| `rollup` | 1.25 1.13 1.30 | 4.34 4.35 4.69 | 2.02 1.79 2.04 |
| `parquet --files 32` | 0.921 0.907 0.880 | 2.62 2.44 2.43 | 0.848 0.831 0.839 |
| `pipeline` | 3.97 4.15 4.12 | 10.8 10.1 10.3 | |
| `dominant_key`, 2 GB | 2.12 2.47 2.45 | | |

**Two floors are missed and not fixed:** `rollup` by 21% and `many_tasks` by 38%. Neither cause is established.
In `many_tasks` the maps end at 3.05 s of 4.36 s, although their phases add up to only 1.1 s for each slot. The untested guesses are that background
merges of 256 outputs compete with the maps, and that the worker daemon, which now uses C2, is still compiling in the third to fifth job.
The rollup did not get slower by parsing timestamps: it takes as long with the release's source.
