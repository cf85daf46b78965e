# When to compress the shuffle

Off loopback every block was compressed. For de-duplication's segments, on a loaded machine:

| | Stored share | Compress + decompress, ns a byte | Ns for each saved byte |
|---|---|---|---|
| Zstandard 1 | 0.49 | 4.3 + 1.4 | 11 |
| Zstandard -3 | 0.75 | 2.4 + 0.7 | 12 |
| LZ4 | 0.72 | 3.3 + 0.5 | 14 |

I had expected LZ4 to be a cheap middle course. It is not, and a smaller hash table did not make Zstandard faster on these blocks. So the choice is Zstandard or nothing,
and it breaks even where a slot gets about 100 MB/s.

A map writes before any reducer uses the link, so `BandwidthMonitor` uses three signs. A writer asks it before each block.

- **Disks:** the machine's I/O wait is over a tenth of its busy and waiting time. That includes a DataNode's reads, and unlike a thread's own waits it excludes the collector and the run queue.
- **Links:** the rate of the executor's earlier fetches of 8 MiB or more.
- Before the first of those, the speed that the network devices state. Virtual devices often state none.

`GroupByUser` on 1 GB, four slots, encrypted, in a network namespace. Seconds of a cluster's first three jobs, one series each. The old build also lacks the shared executor and the new sort.

| Link | Always compressed | Now | Stored MB now |
|---|---|---|---|
| Unlimited | 8.2, 5.8, 5.3 | 4.8, 3.2, 3.1 | 1,044 in each |
| 150 MB/s | 9.7, 7.4, 7.0 | **10.8**, 6.4, 6.8 | 1,044, 325, 325 |

The price is a new executor's first large shuffle on a slow link that states no speed. The rule for disks has a unit test, and was not measured on a slow disk.
The worker's merges always compress, because they are small and the daemon has no fetches to measure.
