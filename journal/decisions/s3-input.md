# Input from S3

**Problem.** Each request to S3 takes tens of milliseconds, about 1% take seconds, and some are throttled. A prefix has no modification time, and its pages are no snapshot.

**Decision.** `S3Storage` is an `ObjectStore` on the AWS SDK with Apache 5. The SDK's retries are off, because it gives up on 503 after three tries, does not resume a body, and turns the lost reply to a conditional PUT into a 412.

| Question | Choice | Rejected |
|---|---|---|
| Listing | The directory walk, in which a prefix's version is a digest of its listing. Two equal listings end it | A scan of its own, which would repeat the rules for names, globs and table formats |
| Pinning | The ETag, as `If-Match` and compared in each reply. No HEAD before or after a file | Version IDs: a listing has them only with another permission |
| A lost reply to a write | A nonce in the object's metadata, read with HEAD after a 412 | Comparing ETags, which are no hash under SSE-KMS |
| Hedging | Any request without a reply after twice the median plus 30 ms, within 5% | The 95th percentile, which a short task has too few samples for. Completing an upload is not hedged, since a conflict can end the upload, nor are parts under SSE-KMS |
| A slow body | A new connection after a chunk of 256 KiB took 1 s, or after 10 s of silence | A second hedging mechanism |
| Small objects | The next text files of a split, and a range's delete files, are read whole in the background, up to 24 MiB. Added after the measurements below | Waiting for a delete file's footer and then its columns |
| The client's column check | Skipped. It loaded the SDK and read every footer again: 1.5 to 2.5 s a job, and half of the listings | |
| The SDK in the start-up caches | Left out. In a small program it cut the first TLS read from 4.2 to 2.0 CPU s, but a start that uses no S3 went from 0.07 to 0.50 CPU s, because the JVM loads all cached classes | |
| SeaweedFS for `bin/test` | Tests that need it are skipped without it, as those of Chromium are, and `.ci/run` installs it | A download by `bin/test`, which would need a package manager |

## Measurements

A script that [the full benchmark](bill-on-s3.md) has replaced ran the rollup of 25 million events, 836 MiB of Parquet in 24 files, on one worker with 4 cores. SeaweedFS and the proxy ran on other cores, under a load of 30 to 70. Faults are 30 ms on each request, 1% delayed by 2 s and
1% throttled. All runs wrote the same bytes. Each value is one run, and the time is the job's own.

| Input | Second job: time | Worker's CPU s | First job: time | Worker's CPU s | Coordinator's CPU s |
|---|---|---|---|---|---|
| Local files | 2.7, 3.0, 3.1 s | 8.8, 9.1, 9.5 | 4.4, 6.5, 5.1 s | 14.0, 17.7, 16.4 | 2.2, 2.5, 2.5 |
| HTTP | 4.0 s | 10.6 | 9.1 s | 19.9 | 6.0 |
| TLS | 3.4 s | 10.7 | 10.5 s | 23.9 | 8.3 |
| TLS with faults | 5.2, 4.5, 4.2 s | 11.2, 11.2, 11.1 | 11.4, 10.1, 10.1 s | 22.5, 22.9, 23.7 | 6.6, 7.3, 8.1 |

A job sent 123 to 129 GETs and 51 to 61 LISTs, about 145 and 60 for each stored GB. Of the GETs, 72 read footers, because this small input has three splits for each file.
Reading a whole object cost 2.0, 1.7 and 1.5 CPU s for each of the first three GB over HTTP, and 5.5, 3.1 and 2.4 over TLS. A small request cost 3 ms after 1,500 of them.
Keeping the SDK from C2, or compiling the cipher earlier, changed the first GB from 5.7 to 5.2 and 4.7 CPU s in single runs, and the second not at all. Neither is applied.

**Not met.** A task still waits for its own footer and first range, 120 to 190 ms with faults, which was 1.3 s of the 4.5 s job. Only the next files of the same split are opened ahead. Hiding that needs the worker to start a queued attempt's reads,
or a cache of footers for splits of one file. The first job also pays about 3 CPU s in each process to load the SDK, and more to compile it. A second start-up cache, for nodes that have S3's variables, would halve the loading.

## Assumptions

| Assumption | Evidence |
|---|---|
| A conditional write gets 412, or 409 on a conflict. After a 409, a completion needs a new upload, so the attempt is repeated | AWS's SDK reference for `CompleteMultipartUpload` |
| An absent key gets 403 without `s3:ListBucket`, and a HEAD's error has no code | AWS's reference for `HeadObject`. The fallback to a listing is untested |
| A page has at most 1,000 keys and may have fewer; a common prefix counts as one | AWS's reference for `ListObjectsV2` |
| General purpose buckets list in ascending order, and directory buckets do not. Changed content changes the ETag. An upload has at most 10,000 parts | Not checked against a source |

## Users' keys

| Option | Verdict |
|---|---|
| The client sends its key, sealed in the log | A temporary key expires during a long job, and a backup of the log and the cluster's secret would reveal it |
| The leader assumes a role for the user, or reads the user's own profile with that user's rights | Chosen. A successor needs nothing from the log, and the key travels and is refreshed as HDFS's tokens are |
