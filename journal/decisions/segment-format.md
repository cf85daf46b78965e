# The segment format

[docs/formats.md](../../docs/formats.md) has the result. CPU seconds are for the whole 8 GB job, extrapolated from tasks run
in one process on a loaded machine.

## Verifying 40 million tiny segments

A header with map index, partition, length, count, digest and checksum would take about 32 bytes, for a segment of two
records. The reducer already knows which map and partition it asked for, so these seed the checksum and are not stored.
Chaining each block's tag into the next makes the length implicit. That leaves 15 bytes.

Each block has its own tag, not just the segment, so that a corrupt spill never reaches user code. There it would look
like the job's own failure and spend a retry. Records may span blocks, so a 64 MiB value takes memory only in the one
cursor that is being read.

The digest is known only after the last partition. Hashing records as they are emitted would avoid patching, but
would call a mapper nondeterministic just for interleaving different keys differently.

The first version ended each segment with a separately sealed trailer. With AES-GCM a call costs about a microsecond, and
a segment needed six: two to write, two to verify and two to merge. Moving the summary into the last block halved that.

| Encrypted rollup, R = 1,000 | Write | Receive | All | Stored MB |
|---|---|---|---|---|
| 800 KB splits, trailer | 16.5, 17.8 | 24.0, 24.9 | 58, 60 | 1,035 |
| 800 KB splits, last block | 9.0, 12.4 | 12.2, 15.1 | 35, 42 | 907 |
| 20 MB splits, trailer | 3.3, 3.8 | 2.4, 2.6 | 16.7, 19.0 | 208 |
| 20 MB splits, last block | 2.6, 2.8 | 1.6, 2.3 | 15.5, 17.2 | 200 |

A reducer used to decrypt each block twice, on arrival and in the merge. It now stores the verified block in clear text
with a CRC, so memory and files still share one reader. That is about 5% of a warm reducer with 10,000 small segments.

## The record hash

Reconciliation hashes each record in the map and again after the reducer's last merge. Hashing only a value's ends, and
leaving the rest to the blocks' CRCs, was rejected: it would miss a fault in copying across blocks or in rewriting a spill.
The three CRC passes cost 0.7 CPU s together and were left alone.

With the real distribution of lengths, rapidhash and CRC-32C take 30 to 45 ns a value on a loaded core, because their
branches for the last bytes are unpredictable. `ContentHash` overlaps its last stripe instead and takes 22 to 34. That
saves about 6 ms of a 125 MB map and 20 ms of a 200 MB reducer, or 1.2 CPU s of the full shuffle.

## Compression

Tasks now compress [only where it pays](shuffle-compression.md).

Without encryption; CPU seconds / stored MB.

| | None | LZ4 | Zstandard 1 |
|---|---|---|---|
| Rollup, 32 KiB blocks | 14.8 / 229 | 15.6 / 111 | 16.3 / 94 |
| Rollup, blocks of 750 bytes | 15.8 / 301 | 16.1 / 197 | 19.5 / 173 |
| Regroup | 54 / 8,513 | 68 / 4,080 | 93 / 2,722 |

Encryption added 0 to 10 CPU s to the regroup, which is within the noise. **On loopback nothing is compressed.**

Then a real cluster with 4 cores and 1 GB of input, in a network namespace whose loopback device a token bucket
limited to 150 MB/s, with encryption. Seconds, all six runs of two series:

| | None | LZ4 | Zstandard 1 |
|---|---|---|---|
| Rollup | 0.87 to 1.01 | 0.75 to 0.86 | 0.88 to 1.03 |
| Regroup | 9.4 to 10.4 | 4.9 to 5.4 | 4.6 to 6.1 |

The regroup again at 6c9c977, on a quiet machine with all six clusters running at once, each on four cores of its own and
with encryption. Seconds of three runs / CPU seconds:

| | None | LZ4 | Zstandard 1 |
|---|---|---|---|
| Loopback | 2.14 2.19 2.18 / 8.0 | 2.55 2.79 2.27 / 9.6 | 3.13 2.88 2.88 / 10.9 |
| 150 MB/s | 9.79 9.79 10.2 / 11.2 | 5.37 5.42 5.15 / 10.3 | 5.00 4.52 4.17 / 11.2 |

**Off loopback the default is Zstandard for blocks of 8 KiB or more, and LZ4 below.** Zstandard is 16% ahead on the full
shuffle, and stores a third less. LZ4 was 15% ahead on the small rollup. A large rollup has small segments and so gets LZ4,
where Zstandard's 10 microseconds a block cost more than the bytes that it saves.
