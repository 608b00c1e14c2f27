# Valkey and Kafka as benchmark targets

## Problem

The throughput target is a ratio to other systems, and a badly driven peer makes any ratio easy. Standalone drivers had
reached 150,000 to 186,000 appends/s with fenced Valkey and 0.8 to 1.2 million with plain Kafka, on six cores. The targets
had to match that under the open-loop schedule and the checker.

All figures are single runs of `ingest.toml` with 10 s measured, on 32-vCPU virtual machines. "Shared" means beside builds
and other clusters. The other machine ran nothing else, but its host took up to a seventh of its CPU time in some runs.

## The seam

A peer implements `ClusterChannel`, below the Java client's attempt writer, and `ReaderTransport`. The engine, the
schedule and the checker are thus the same code for all targets. The checker found one bug in the Kafka target: a reader
that joined at the tail also got commits that the consumer had not yet reached.

## Valkey

The standalone driver ran a Lua script for every append. This target stages each attempt in its own Valkey stream, and a
fence deletes or renames that key. An append is then a plain `XADD NOMKSTREAM` with the sequence as its id, which both
fences and deduplicates. Only three commands of 23 per attempt run Lua, and no Lua function exceeded 1% of a profile.

Two stalls would have made Valkey look worse than it is:

- **`WAITAOF` took up to a second.** Visibility p99 was 2.7 s at 200 appends/s. It seems that a replica answers the
  primary's request for its offset before it syncs, and reports again only once a second. With `WAIT` first, the second
  request comes after the sync: 76 ms.
- **A pipeline stopped for good** within 100,000 attempts, once `WAITAOF` was pipelined behind `WAIT`. `CLIENT LIST`
  showed an unblocked client with part of that command in its query buffer. It is now sent after the reply to `WAIT`.

Acknowledged appends/s under overload. The two runs in a row ran at the same time, on separate cores:

| First run | Second run | Conclusion |
| --- | --- | --- |
| 6 shards: 215,000 | 3 shards: 177,000 | Three single-threaded primaries use only 4.5 cores |
| 6 shards, huge pages: 204,000 | 3 shards, huge pages: 154,000 | No gain from `disable-thp no` |
| 5 ms between batches: 290,000 | 60 ms: 285,000 | Batches grow with the load anyway. Chosen: 20 ms |

The last row differs from the first mostly by the host's load: the chosen settings gave 207,000 in another run. Within
the 500 ms limit, on the shared machine, Valkey sustained 144,000 appends/s. At 158,000 the p99 was 418 ms but three
generator threads lagged, and at 190,000 it was 790 ms.

Not built: merging an attempt's queued records into one `XADD`. Epochstream's client merges appends, and Valkey would
gain from it too, the more the longer its batches wait.

## Plain Kafka

| Configuration | Offered | Result | Server µs per append | Generator µs |
| --- | --- | --- | --- | --- |
| 6 partitions, 5 ms linger, generator threads call the producers; shared | 500,000 | p99 221 ms, generator lag 52 ms | 6.9 | 22.9 |
| One thread per producer, fed in batches; shared | 700,000 | p99 187 ms, lag 11 ms | 5.4 | 15.7 |
| The same | 1,200,000 | Under 300,000 acknowledged | | |
| 12 partitions | 1,200,000 | 1,025,000 acknowledged | 3.9 | 16.5 |
| **6 partitions, 40 ms linger** | 1,200,000 | p99 126 ms, valid | 1.9 | 10.6 |
| The same | 1,800,000 | 360,000 to 1,000,000, with the most stolen CPU time of all runs | | |

The third row was the first large run on a new machine, and probably paid for the first touch of its memory. Later
series touched 48 GB first. Kafka's maximum is not known: it used 2.3 of its six cores at 1.2 million, and the generator
needs five times the brokers' CPU.

## Transactional Kafka

A producer per stream is impossible at 100,000 streams, so the target pools producers, and ran at `--scale 0.02`. A
`read_committed` consumer stops at its partition's oldest open transaction, and an attempt lasts about 500 ms. No run held
the 500 ms limit:

| Partitions | Offered | Worst p99 |
| --- | --- | --- |
| **192** | 2,000 | 668 ms, on 4.8 cores |
| 192, with 8 I/O threads and 2 fetchers | 1,000 | About 970 ms |
| 768 | 2,000 | 10 s; the generator lagged too |
| 24, with 8 I/O threads and 2 fetchers | 8,000 | Overloaded at about 4,000 |

A standalone driver had reached 13,000 to 73,000 appends/s, but without fsync and with latencies of seconds at 2,000
streams. Here every record is its own request and its own sync. Buffering a whole attempt until `prepare` would avoid
both problems, but its appends would no longer be acknowledged.

## Running all four targets in one search

The transactional target spent two minutes per trial on its preload of 100,000 streams, even without transactions: 3,072 running
steps over 192 partitions gave few records per sync. With 49,152 running steps and a 200 ms linger it takes under 10 s.

Plain Kafka's trial at 700,000 appends/s was invalid on 14 shared CPUs, with a lag of 23 ms, while the brokers used 2.3 cores. Its client
threads now run in the idle scheduling class, like the generator's collector. On an idle 32-core machine it then sustained
1.5 million on 2.7 cores, with a lag of 1.4 ms and a worst p99 of 149 ms. On a generator without spare CPUs those threads would starve
and Kafka would get the blame, so its trials need the headroom.

## Equal merging, and the failed read-back

epochstream's client merged an attempt's appends for up to 200 ms, while Valkey stored one entry per record, so the
ratio on `ingest.toml` compared unequal batching. The Valkey target now merges too. One `XADD` carries the packed records in a
single value, and its id is the next sequence. A field per record was rejected, because Valkey would still parse and allocate
each record. Valkey sends no load signal, so it always gets the longest window that the workload's acknowledgement limit allows.
Valkey figures from before this change are not comparable with later ones.

On `saltgrove.toml` at scale 0.25, 214,288 of 750,000 streams could not be read back. The reads were not at fault. Two wake-ups of
one idle stream could overlap even with `parallel_steps = 1`. The script then fenced the earlier task for good, its step
retried without end, and its generator thread gave up before the read-back. A run at scale 0.005 did not show the failure.
At scale 0.01 with only 120 idle streams, all 2,000 streams stayed unread. On a target without parallel steps, the later
wake-up now waits.
