# Write-behind batches

## Problem

An append is one small record, and tens of thousands of attempts interleave. A store row per record
or a stream row per append would cost more than the rest of the apply path. Records must therefore
wait in memory, while the stored applied index matches the stored rows at every crash point.

## Options

1. **Write each attempt's chunk when it is full or commits**, and advance the applied index
   separately. Rows then run ahead of the index, so replay must recognize per stream what is stored,
   and may cut chunks at other boundaries. Rejected on paper.
2. **Write everything applied, as one batch per shard.** Replay needs no special case. A chunk holds
   only what its attempt wrote during one batch, and encoding thousands of rows in one loop task
   would delay requests.

We built the second. The batch is sealed at an entry boundary and encoded 128 streams per loop task;
a stream that is about to change is encoded first. Chunks are assembled on the write thread.

## Measurements

A throwaway harness drove one leader and one follower, each with its own loop, write thread and
RocksDB, and read each thread's CPU time. Streams took turns, one 120-byte JSON record per append
and 20 per attempt; figures include the attempts' other commands. JDK 25, on a 32-core EPYC with a
load average near 15 from other work. All times are µs per append.

| Streams | Batch limit | Leader loop | Follower loop | Write thread | Mutations per append |
| --- | --- | --- | --- | --- | --- |
| 5,000 | 256 KiB | 4.97 | 4.13 | 2.34 | 0.59 |
| 5,000 | 16 MiB | 5.81 | 3.95 | 1.39 | 0.40 |
| 100 | 16 MiB | 1.52 | 0.96 | 0.48 | 0.11 |

Each row is one run. The small limit cost less than expected, probably because only one batch is in
flight and the next grows meanwhile.

The loop costs four times as much with 5,000 streams as with 100, and a flight recording put
`HashMap.getNode` first and `String.equals` third. We read that as CPU cache misses: an append
follows about 30 references from the stream name to its buffer. Two cheap remedies, run alternately:

| Variant | Leader loop | Follower loop |
| --- | --- | --- |
| Unchanged | 5.67, 5.58, 5.99 | 3.99, 3.87, 3.70 |
| Remember the stream's latest producer and buffer | 4.79, 6.16, 4.06 | 4.16, 3.82, 3.36 |
| That, with transparent huge pages | 6.04, 5.84, 5.89 | 4.26, 3.83, 3.95 |

Neither is outside the noise, so neither was kept. Untried: a flat representation of a stream with
one producer and one attempt, which would remove most of those references.

A million new one-record streams cost 12.1 µs each on the leader's loop, 14.3 on the write thread and
4.4 on the read thread. The heap then held 273 MB per replica against an estimate of 357 MB, and 11 MB
a minute later, with 5,161 streams still cached.

## Garbage collection

[shard-loop.md](shard-loop.md) continues this section and the previous one.

On three real nodes pinned to two cores each, `ingest.toml` gave long young collections. The machine
was shared (load average 14 to 37), the consensus core was MicroRaft, each row is one run, and the
JVM options also applied to the generator. No run had a violation.

| Appends/s offered | JVM options | Pause | Visibility p99 per 5 s | Generator valid |
| --- | --- | --- | --- | --- |
| 100,000 | G1, 10 ms goal | Mean 228 ms on one node | 4 to 42 s, with repeated elections | No |
| 50,000 | The same | Median 62 to 71 ms, at most 166 | 220 to 338 ms | Yes |
| 50,000 | A pre-touched 3 GB heap with huge pages | Median 43 to 45 ms, at most 223 | 212 to 350 ms | No |
| 50,000 | `-Xmn48m -XX:MaxTenuringThreshold=1` | Median 28 to 31 ms, at most 127; total pause time 1.8 times as long | 352 to 455 ms | Yes |
| 50,000 | ZGC | Under 0.1 ms | 2.4 to 7.9 s | No |

In a profile of the first run the shard loop took 21% of the node's CPU samples, the I/O loop 29%,
the JIT compiler 21% and the collector 19%. The likely cause of the pauses, not confirmed by a heap
histogram, is this design: cached streams of several dozen objects each, and buffered records, live
for seconds and survive young collections. The flat stream representation above and record buffers
outside the heap are the next things to try.

## What the tests catch

`RandomizedShardTest` passed 600 seeds. Of nine planted bugs its default 40 seeds caught six, two of
them (sealing inside an entry, and losing an evicted producer's unwritten row) with one seed each. It
missed changing a stream before its capture, accepting a stale producer load, and leaking a withdrawn
attempt's chunks. `ShardStorageTest` now has a test that fails for each of these three.
