# Journal

`decisions/` has one file for each design decision, with its problem, its options and what failed. `experiments/` has the measurements, reviews and checks. `bugs/` has one file for each bug.

## Decisions

### Structure

| Decision | Outcome |
|---|---|
| [Modules](decisions/modules.md) | The engine is split into table, format, shuffle and runtime. Shuffle depends on format for the record encoding |
| [The size of the main sources](decisions/code-size.md) | About 1% is repeated or dead, so a budget of 125,000 lines would cost features. The class cycles of `core.job` are gone |
| [`ObjectStore`](decisions/object-store.md) | Storage operations that need no rename have their own interface, which the file-system interface extends |
| [`TableScan`](decisions/table-scan.md) | One stateless interface pins and verifies inputs, for the coordinator and the command line |
| [`OutputCommitter`](decisions/output-committer.md) | A stateless committer has one method for each step, and the coordinator keeps the sequence |
| [Committing to Iceberg](decisions/iceberg-commit.md) | One conditional request for each try, a decision file before any, and a table property for the job ID |
| [S3 input](decisions/s3-input.md) | Prefixes go through the directory walk, objects are pinned by ETag, late requests are duplicated, and the leader obtains each user's key |
| [The bill on S3](decisions/bill-on-s3.md) | It takes about as long as Spark with Comet. S3 is a small part of that, and completions of uploads stay unhedged |
| [The Helm chart](decisions/kubernetes-chart.md) | A headless Service, one Deployment for each pool of workers, and the secret on stdin. No pod has run |
| [`LogStore`](decisions/log-store.md) | A store holds opaque batches and does the fencing, and the coordinator keeps the protocol |
| [The coordinator's state machine](decisions/coordinator-state-machine.md) | The core defers replies until the log is durable, and a snapshot consists of ordinary log records |
| [The worker's state machine](decisions/worker-state-machine.md) | All effects are behind interfaces, and each event runs on the thread that received it |

### Input

| Decision | Outcome |
|---|---|
| [Avro and ORC](decisions/avro-and-orc.md) | Their libraries fill vectors that Parquet's columns adopt |
| [Stable listings](decisions/rule-stable-listing.md) | Changed directories are listed again until a pass finds no change. An input that keeps changing is refused |
| [Incomplete names](decisions/rule-input-names.md) | The name of an unfinished file is refused unless a glob spells it out |
| [Files in snapshots](decisions/rule-snapshot-files.md) | A file in an HDFS snapshot is refused if its live file is open or longer |
| [Splits](decisions/split-reader.md) | A line belongs to the split that holds its first byte. [CSV records](decisions/csv-records.md) replaced the refusal of quoted line breaks |
| [JSON lines in one pass](decisions/json-one-pass.md) | The text between two values is compared with what earlier lines had there |
| [Line scanning](decisions/line-scanning.md) | Plain loops that C2 vectorizes index the delimiters, without the Vector API. [CSV records](decisions/csv-records.md) replaced its check of quotes |
| [CSV records](decisions/csv-records.md) | A split proves that it starts outside a quoted field, or starts earlier. [One dialect for each file](decisions/text-contract.md) replaced its format detection |
| [One dialect for each file](decisions/text-contract.md) | The options and the start of a file fix its layout. [Ambiguous text](decisions/rule-text-readings.md) replaced its heuristics for line breaks and titles |
| [Ambiguous text](decisions/rule-text-readings.md) | Lines that may also be one quoted record fail the job. A title is skipped only if the job reads a column by name |
| [Silent misreads](decisions/silent-misreads.md) | Each of several misread paths, bytes and rows is read correctly or refused. [Incomplete names](decisions/rule-input-names.md) and [`Text` and `String`](decisions/rule-text-equals-string.md) revised two of its checks |
| [Spellings across inputs](decisions/rule-input-spellings.md) | A pipeline fails if it reads a typed value as text that another input may spell differently |
| [Compressed input](decisions/compressed-input.md) | Compressed files are decoded strictly and never split. Millrace has its own gzip decoder |
| [`--where`](decisions/where.md) | The predicate's columns are read first and apart from the job's, and give a mask that Iceberg's deletes share |
| [Parquet input](decisions/parquet-reader.md) | Generated code reads columns by row index. The page decoders are Millrace's own |
| [Reading HDFS blocks](decisions/replica-reads.md) | The replica that answers first serves the block, and streams read ahead of the map |
| [Bad records](decisions/rule-bad-records.md) | An exception skips a record only if it provably depends on the input alone, or if the user declares its type |
| [Confirming skipped records](decisions/skipped-record-confirmation.md) | A second attempt on another host had to skip the same records. [Bad records](decisions/rule-bad-records.md) replaced it |

### Jobs and determinism

| Decision | Outcome |
|---|---|
| [Code generation](decisions/job-code-generation.md) | Generated codecs encode records in batches, and each job gets its own copies of the loops |
| [Declared aggregates](decisions/declared-aggregates.md) | A job declares operators and types, which the engine folds without user code |
| [The map loop and the fold](decisions/map-loop.md) | Keys are compared as columns of words in a flat table, and a generated class folds each list of aggregates |
| [Vectors and key words](decisions/key-words.md) | A job's loop reads bound vectors, and folds keys as words that refer to a dictionary. A key is encoded only for a new group |
| [Pipelines](decisions/pipelines.md) | Stages run one at a time, under one job ID and with one commit |
| [Verification](decisions/verification.md) | Each stage repeats a task, or the prefix of a large one, and compares the results |
| [State between tasks](decisions/state-between-tasks.md) | A job's own classes were reloaded and its libraries kept. [Java state](decisions/rule-java-state.md) replaced that |
| [Java state](decisions/rule-java-state.md) | One class loader defines a job and its libraries. It is reused only while the job's static state is provably unchanged or declared as shared |
| [Iteration order](decisions/iteration-order.md) | `Set.of` and `Map.of` get a fixed order, and enums fixed hash codes. Linking hash tables gave wrong results and was deleted |
| [Methods of keys](decisions/rule-key-methods.md) | One more task checks `compareTo` and `equals` on the distinct keys of all partitions |
| [`Text` and `String`](decisions/rule-text-equals-string.md) | Comparing a `Text` with an equal `String` fails the job, in libraries too |
| [Dependence on the host](decisions/rule-host.md) | A job that can read its host runs again when its ID is repeated, and the outputs are compared |
| [Child processes](decisions/child-processes.md) | A supervisor runs each streaming command, whose pipeline is checked stage by stage. Python jobs exchange binary frames |
| [Inline commands](decisions/rule-shell.md) | Shell operators whose status bash discards are refused, and each stage has its own stderr pipe |
| [Python constants](decisions/rule-python-constants.md) | An object that the globals reach arrives in `reduce` as that object. Changing it fails the job |
| [The CPU of Python and streaming jobs](decisions/python-cpu.md) | Marshal, declared aggregates, `map_batch` and a fork server, and what small files cost |
| [Address randomization](decisions/rule-address-layout.md) | Commands run without it, so that `hash(None)` is repeatable before Python 3.12 |
| [Unpacked archives](decisions/rule-archive-change-time.md) | Inodes and change times are checked after each command, in place of inotify |

### Sort and shuffle

| Decision | Outcome |
|---|---|
| [Sorting in a map](decisions/map-side-sort.md) | A small hash table groups equal keys, and a radix sort orders its entries. Other records are appended and gathered |
| [An aggregated result](decisions/stage-sizing.md) | Larger splits for its consumer save 3 to 7%. Storing the consumer's fold gained no more, and was removed |
| [The shuffle's cost for each record](decisions/shuffle-record-path.md) | One sort by sampled prefixes, wider merge codes and batches in the reducer. Stage results are bit-packed. The profile is flat |
| [Left joins](decisions/left-joins.md) | A stage maps the left source, a Bloom filter of its result drops right records, and a tag makes that exact |
| [When to compress the shuffle](decisions/shuffle-compression.md) | Only while processors wait for disks, or a slot gets less than 100 MB/s |
| [The segment format](decisions/segment-format.md) | Each block has a chained checksum. Compressed, large blocks use Zstandard and small ones LZ4 |
| [Shuffle encryption](decisions/shuffle-encryption.md) | Maps encrypt their segments and requests carry an HMAC, in place of TLS for each fetch |
| [Serving small segments](decisions/shuffle-serving.md) | Workers used read-ahead windows, transposed files and host gateways. [Merged map outputs](decisions/merged-map-outputs.md) replaced them |
| [Merged map outputs](decisions/merged-map-outputs.md) | A worker merges small outputs once, and keeps the originals, so that the result is only a cache |
| [A shuffle beyond the page cache](decisions/cold-shuffle.md) | One aligned read serves adjacent partitions. [Partition groups on a worker](decisions/partition-groups-on-workers.md) replaced its shared order of sources |
| [Partition groups](decisions/partition-group-size.md) | One assignment reduces several partitions: the unfinished ones divided by the healthy slots |
| [Partition groups on a worker](decisions/partition-groups-on-workers.md) | A group fetches its whole range of each output at once, and spills its largest partition first |
| [Merging in a reducer](decisions/reduce-side-merge.md) | Loser trees order records by key and map index, so the fetch order does not matter |
| [One large reducer](decisions/large-reducer.md) | It fetches on several connections, and writes on another thread if processors are idle. A merge thread was slower and was deleted |
| [Map locations](decisions/location-relay.md) | Workers copy the locations from each other along a tree |

### Output and commit

| Decision | Outcome |
|---|---|
| [Output formats](decisions/output-formats.md) | Writers get typed columns in their shuffle encoding, and Millrace has its own Parquet writer. [Output columns](decisions/rule-output-columns.md) replaced its handling of a job without rows |
| [Output columns](decisions/rule-output-columns.md) | A Parquet job without rows fails unless its columns are declared. A partition may add columns, and any other change needs an option |
| [Writing HDFS blocks](decisions/replica-writes.md) | A writer connects to each DataNode separately, in place of Hadoop's pipeline |
| [Evidence of a commit](decisions/commit-evidence.md) | A job recognizes its output by the directory's inode, and a repeated job ID compares the input again |
| [Unknown outcomes](decisions/rule-unknown-outcome.md) | A recovered job with neither its staging directory nor its output ends as `UNKNOWN` |
| [Replacing an output](decisions/safe-replacement.md) | The new output gets the old one's permissions, and a listing that overlaps the swap is repeated. [Unknown outcomes](decisions/rule-unknown-outcome.md) has the later rule for a restored log |
| [Commit rehearsal](decisions/rule-commit-rehearsal.md) | A submission tries the steps of its commit, and is refused if one fails |
| [Concurrent backfills](decisions/rule-backfill-announcements.md) | A job announces its partition in the table, where other jobs treat it like a committed one |
| [Orphaned staging directories](decisions/staging-clean-up.md) | The path is logged before it is created, and an orphan is deleted at doubling intervals |

### Scheduling

| Decision | Outcome |
|---|---|
| [Fair shares](decisions/fair-shares.md) | One small job of each user goes first. Beside a higher priority, small jobs get a tenth of the slots |
| [Queues](decisions/queues.md) | One sort key before the rank, and one rule in preemption. Usage is a field of the logged times |
| [Preemption](decisions/preemption.md) | A scheduling pass never preempts what it has started |
| [Shared scans](decisions/shared-scans.md) | Other jobs' maps of a split run next on the host that has just read it |
| [When reducers start](decisions/reducer-start.md) | Early reducers against late ones, before they lent their slots |
| [Slot lending](decisions/slot-lending.md) | Maps run in the slots of their job's fetching reducers, so reducers start early and survive reruns |
| [A short last wave](decisions/last-wave.md) | A disk-bound job that runs alone starts its short wave of maps first. This was measured only in the model |
| [Backup attempts](decisions/backups.md) | Backups depend on the cause and the time left, not on the stage's progress. [The host estimator](decisions/host-estimator.md) replaced its rules for slow workers |
| [Overload](decisions/overload.md) | Thresholds grow with the load, and reactions are bounded. [Extra work](decisions/extra-work.md) replaced its budget for speculation |
| [Scheduling by host](decisions/hosts.md) | Faults were attributed to hosts, and an oversubscribed host kept its surplus workers idle. [The host estimator](decisions/host-estimator.md) replaced its rules for health and deleted the spare workers |
| [The host estimator](decisions/host-estimator.md) | One estimator attributes waits to disks and links. The kernel's disk counters tell saturation from slowness |
| [Extra work](decisions/extra-work.md) | Backups, copies and speculative reruns start only on idle capacity |
| [Recovery on machines](decisions/recovery-on-machines.md) | Late reducers spread their storage reads, lagging merges are skipped, and a silent worker is replaced at once if the shuffle is small |
| [Shuffle replicas](decisions/shuffle-replicas.md) | Workers merge small outputs and write them to storage, and reducers choose among replicas. This replaced the next entry's copies |
| [Copies of map output](decisions/map-output-copies.md) | Each output that is cheap to copy goes to one worker on another host |
| [Slow workers in a full shuffle](decisions/full-shuffle-stragglers.md) | Large copies are spread over several workers, and none starts during the shuffle unless it is cheap |
| [Faults that no rate shows](decisions/unmeasured-links.md) | Reducers switch to the copies of a source with a long queue, and a repeated silence counts as a fault |
| [Priority on disks and links](decisions/io-priority.md) | I/O has no priorities. Frequent syncs and early write-back keep every queue short |
| [End estimates](decisions/end-estimates.md) | A simulation of all jobs' shares estimates their ends from measured times |
| [Assignment latency](decisions/assignment-latency.md) | G1 stays, with fewer pauses, and long steps of the event loop are shortened or spread over ticks |

### Log and recovery

| Decision | Outcome |
|---|---|
| [Receipts and the diff](decisions/receipts.md) | A receipt is due from the record that ends a run until storage has it. The diff is a generated pipeline |
| [Fencing the log](decisions/log-fencing.md) | Each generation's name has a nonce, and its last batch names the next. A standby probes the leader before it takes over |
| [The log's latency](decisions/log-latency.md) | The leader opened spare files in advance. [The log under saturation](decisions/log-under-saturation.md) replaced them |
| [The log under saturation](decisions/log-under-saturation.md) | On HDFS, batches and small artifacts are extended attributes, which wait for no DataNode |
| [Whose fault a failure is](decisions/fault-attribution.md) | One avoidance record serves broken hosts, small heaps and partitions |
| [Decommissioning and eviction](decisions/decommissioning.md) | SIGTERM is a notice, and full disks evict shuffle files to storage. This replaced reservations and suspension |
| [Failover in a large job](decisions/failover-at-scale.md) | A standby takes over as soon as the leader's process has exited. On 250 machines, the reducers then set the time |
| [Hung leaders and disks](decisions/hung-leaders-and-disks.md) | A watchdog detects a hung event loop and blames the job with the most CPU time. The kernel's counters tell a hung disk from a saturated one |
| [Containing a job](decisions/job-containment.md) | A job that exhausts the coordinator's heap, throws in its state machine or fills storage fails alone |
| [Upgrades](decisions/upgrades.md) | An upgrade that changes the task code restarts unfinished jobs, so that no output mixes two builds |

### Processes, security and the UI

| Decision | Outcome |
|---|---|
| [Executors](decisions/executor-per-slot.md) | A job that may have static state has a JVM for each slot, which isolates failures at the cost of a slower cold start |
| [The shared executor](decisions/shared-executor.md) | Stateless Java jobs run all of a worker's tasks in one JVM, which compiles them once. After its exit, each task is repeated alone |
| [Warming up](decisions/data-path-warm-up.md) | Idle executors run built-in jobs, so that shared code is compiled before the first real job |
| [A worker's memory](decisions/worker-footprint.md) | Processes share the start-up cache's pages, and collect garbage whenever their heap has doubled |
| [The client's start-up](decisions/client-start-up.md) | Millrace uses the JDK's `HttpServer` and `HttpURLConnection`, and an ahead-of-time cache for each role |
| [Local clusters](decisions/local-clusters.md) | Nodes are child processes, and a shell deletes a temporary cluster however its client ends |
| [The cluster secret](decisions/cluster-secret.md) | A worker that shares its user with tasks reads the secret from stdin. [User isolation](decisions/user-isolation.md) later separated the users |
| [User isolation](decisions/user-isolation.md) | The executors of a root worker change to the job's user, with one delegation token for each user and name service |
| [The web UI](decisions/web-ui.md) | It consists of plain ES modules, draws the timeline on one canvas, and follows a new leader |

### Testing

| Decision | Outcome |
|---|---|
| [The sequential runner](decisions/sequential-runner.md) | The reference for byte-identical output has its own simple external sort |
| [The simulation](decisions/simulation.md) | The real log and commit code runs on the JDK's continuations, under seeded faults |
| [The order of the tests](decisions/test-schedule.md) | One build comes first, then the modules' tests run concurrently, and the system tests alone |
| [The fault harness](decisions/fault-harness.md) | Pure checkers judge a recorded history, and gates hold tasks until a fault has begun |

## Experiments

### Performance

| Experiment | What it measured |
|---|---|
| [The baseline](experiments/baseline.md) | The rollup on the first commit whose demo works |
| [Release 0.1.0](experiments/release-0.1-figures.md) | That release's times beside other engines, under faults and on separate machines |
| [Regressions](experiments/floors.md) | Whether later commits are more than 10% slower than earlier releases |
| [The roofline](experiments/data-path-roofline.md) | Each stage of the rollup and the full shuffle against the machine's limits |
| [Other formats and Python](experiments/format-benchmarks.md) | The rollup on gzip, CSV and JSON lines and in Python, beside Spark and Hadoop |
| [Small tasks](experiments/small-tasks.md) | The CPU time of small maps and reducers, change by change |
| [The Parquet rollup](experiments/reducer-hash-aggregation.md) | Smaller splits, cheaper compression and a hash table in the reducer, none of which was kept |
| [Fifty machines](experiments/separate-machines.md) | The rollup's bottlenecks with 50 and 1,000 workers |
| [A disk-bound cluster](experiments/disk-bound-cluster.md) | Rollups and shuffles against the disks' limit, with and without faults |
| [A saturated cluster](experiments/saturated-cluster.md) | A night's jobs and full shuffles with little page cache, with and without faults |
| [Faults on one machine](experiments/fault-benchmark.md) | Job times with killed and slowed workers that have resource quotas |
| [Writers behind a slow link](experiments/slow-link-writers.md) | The cost of a link that slows during a full shuffle, and changes that were not kept |
| [Leaks](experiments/leaks.md) | The growth of memory, threads and files over thousands of jobs |

### Checks and reviews

| Experiment | What it checked |
|---|---|
| [The independent check](experiments/independent-check.md) | The guarantees under faults, in several passes, by a model that did not read the source |
| [The storage interfaces](experiments/check-of-the-storage-interfaces.md) | Clients' records under faults, after the extraction of the storage interfaces |
| [The cost of the rules](experiments/cost-of-the-rules.md) | 0.5.0 against 0.4.0 on the rollup, Jackson and Python |
| [Deployment](experiments/deployment.md) | The operations manual's commands, with Kerberos, NameNode failovers and alerts |
| [Storage assumptions](experiments/storage-assumptions.md) | What the code assumes about HDFS, POSIX and NFS, against their source and manuals |
| [Failures of other engines](experiments/failure-catalogue.md) | Which test covers each of 35 failures from public bug reports |
| [Design reviews](experiments/design-review.md) | The code, the tests and the documented commands, for defects and duplication |
| [Caveats](experiments/caveats.md) | Where the manual of 0.3.0 promised less than the guarantees, or contradicted itself or the design |
| [Suspected bugs](experiments/leads.md) | Which suspected bugs of 0.3.0 and of its fixes could be reproduced |
| [Tables against peers](experiments/tables-against-peers.md) | Iceberg, S3 and `--where` under faults, checked with Spark, pyiceberg and DuckDB |
| [Weakened tests](experiments/weaker-tests.md) | Tests that had lost assertions or inputs, against their earlier versions |
| [Where the time goes](experiments/where-the-time-goes.md) | The main job on separate machines, by phase, before and after each large change |
| [The CPU of first jobs](experiments/cpu-of-first-jobs.md) | Twelve workloads beside earlier builds, DuckDB and Comet, with every run. Tuning Comet removes much of the lead over it |
| [Intermittent tests](experiments/intermittent-tests.md) | Tests that could fail by timing, under load |
| [Answers of new features](experiments/answers-of-new-features.md) | Edge cases of the vector reader, joins, Python aggregates, Avro, ORC and the diff, against other programs |

## Bugs

Each file in [`bugs/`](bugs) is named after its symptom, as `bugs/NAME.md`. A test of an open bug has `@ExpectedFailure(bug = "NAME")`, and the [known issues](../docs/known-issues.md) link to the open ones.
