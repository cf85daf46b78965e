# One reducer with most of the data

**Problem.** When one key has 60% of the bytes, the job ends with one task that uses two processors to fetch and one for the rest.

A profile of that executor, with 1 GB, in sampled milliseconds: fetching 1,050, nearly all of it writing segments to files; then
writing the output 480, and reading, merging and user code 310.

| Step | Change | Why not always |
|---|---|---|
| Fetch | After a first segment of 16 MiB, one segment for each request, on eight connections and platform threads | With eight sources it is already parallel, and small segments need long requests |
| Merge | A thread copies records into batches | The copy only costs time when all processors are busy |
| Write | A thread checksums, compresses and writes | The same |

The stages start when `/proc/loadavg` shows idle processors, which is checked every 131,072 records and every 8 MiB. A decision at
the start would miss the usual case, in which the other reducers end first. A count of idle slots would have needed a message,
and says nothing about other workers on the machine.

1.5 GB, two workers of six slots, on a machine with a load average of 30; seconds of three warm jobs, not alternated. The release took
5.5, 6.1 and 3.0, and all three changes together 2.8, 2.6 and 2.3. They were not measured apart. What remains is one thread's `write`
to one file.

Merging straight from the sockets would hide the fetch too. It is still rejected, for the reason in [reduce-side-merge.md](reduce-side-merge.md).
