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
