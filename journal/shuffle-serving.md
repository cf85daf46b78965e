# Serving millions of tiny segments

Unless stated otherwise, figures are from a 32-core machine under a load average of 50 to 100, one run each. They show
direction only.

## Many maps on few workers

A rollup cut into 10,000 x 1,000 tasks has ten million segments of about 60 bytes. Opening and reading a file for each is out
of the question, so three designs were built.

1. **Map by map with read-ahead.** A read also caches the neighboring partitions. It still takes several dependent cache misses
   a segment: finding the window and copying from it were the daemon's two largest profile entries.
2. **Merged windows in memory** (`cf6486d`). When a list of maps repeated, the daemon transposed a range of partitions.
3. **Merged once, into a file** (`1c8c0cb`). The first request transposes groups of 2 MB of outputs, on six threads. A response is
   then one read a group.

| Setting | Measure | 1 | 2 | 3 |
|---|---|---|---|---|
| 2,448 x 1,000, 4 workers of 1 slot | CPU of the serving threads | 4.9 s | 3.3 s | |
| 10,000 x 1,000, 2 workers of 8 slots, idle machine, different commits | Job time; reducers' fetch time | 4.4 s; 29 s | 6.2 s; 48 s | |
| 4,896 x 1,000, 1 worker of 8 slots | Reducers' fetch time | | 37 to 49 s | 14 s |
| The same | Daemon's anonymous memory | | 353 MB | 138 MB |

Design 2 was a wrong guess that the first measurement endorsed. With 5,000 maps on a worker, each window reopened every file,
all reducers waited while it was built, and its garbage caused about 500 collections a job. CPU time hid the waiting.

Design 3 is used for requests of 32 or more outputs of at most 256 KB, and design 1 for the rest. Segments above 32 KB go out by
`sendfile`. Memory mapping was rejected untested: a page fault on a stalled disk blocks safepoints, and with them heartbeats.

## A thousand workers on 50 machines

Four cores and 20 one-slot workers a machine, HDFS, 200 GB, 10,000 x 1,000.

**First run (`5c8dd08`): livelock.** A few seconds of silence is normal at that load, but reducers reported it after a fixed 2 s
and opened more connections, up to 128, and the coordinator reran the maps. Sources then reported each request for a cancelled
output as a loss: two million messages. On the worker's side:

- Silence limits are now multiples of the reducer's own mean response latency, and concurrency is 16, not 32.
- A loss is reported once, and never for a cancelled output.
- Connections are kept for 60 s, and acknowledgements are delayed. A local job of 20,000 fetches on kept connections sent 67,000
  packets in all.

**Second run (`55399a8`): 39 s warm**, of which maps took 7 s and the million fetches 31 s. Each fetch cost about 4.6 ms of CPU:
1.7 in the daemon, 1.8 in the executor and 1.1 in the network stack, with 40 cache-cold JVMs on four cores. Local profiles of
both processes were flat, led by thread wake-ups and compilation, so only the count could fall.

**Host gateways.** With 128 or more sources and small segments, a reducer sends one request for each host. The gateway is chosen by
rendezvous hashing of a block of 32 partitions; it pulls that block once from each worker of its host, through that worker's socket.
By calculation a million fetches become 50,000, plus 32,000 within hosts. While maps are unfinished a host is revisited at most
every 3 s, because the last maps would otherwise be fetched one by one. Whatever a gateway omits is fetched directly, and only
direct fetches assign blame. With one worker on each machine gateways are never used. The warm job went from 39 s to 15.0, 15.7 and
16.5 s, and its shuffle from 31 s to 8.5 s.

## Relaying from the coordinator

Sent directly, the location list costs the coordinator M entries for each worker with a reducer, and a 50 MB jar costs 50 GB for
1,000 workers. Both now travel down trees of workers, with the coordinator as the fallback. The gain was calculated, not measured.
