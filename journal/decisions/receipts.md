# Receipts and the diff

**Problem.** Correcting a bill under its job ID replaced its report, and no report had the code or parameters.

| When to write a receipt | Outcome |
|---|---|
| Before the record that ends the job | Rejected: a write to saturated disks, or a full quota, would delay the commit's report |
| With the deletion of the staging directory | Rejected: a new run of the ID, or the history's trimming, can come first |
| After that record, which marks it as due until a second record confirms it | Chosen. A snapshot carries due receipts, so eviction and failover lose none |

The name is the logged end time and the run's key, and the write is put-if-absent, so a repeated write adds nothing. A number chosen at the write
would need a paused leader to read all earlier receipts first. The number is instead the name's index in a listing, and an expired run leaves a marker while its ID has later runs.
The content is the log's `JobEnded`, which must stay readable anyway, in gzip for its checksum.

**The diff** generates a pipeline's source for the two schemas. A program kind of its own would have needed readers, a join and a writer for untyped rows.
Each side is read with its stored types and compared as canonical text, so `1.50` in CSV equals the decimal 1.5 in Parquet, while the code `007` never equals `7`.

On 4 slots of a busy machine, the job that compares two rollups of 1.95 million rows took 7.1 and 7.5 s, and its totals equalled DuckDB's. Its join has one reducer, because the count follows the
size of the compressed input, unless `--reducers` is given. On 4 rows, `--sequential` takes 1 to 2 s.
