# An append is bound by the memory pages that it touches

## Problem

The goal was 0.8 times the CPU per append of release 0.3.0. The changes here save between 1 and 2%, and huge pages would save about 10%.

## Method

Three nodes with two CPUs each ran `saltgrove.toml --scale 0.15` with 30% of its streams, on a busy shared VM. async-profiler sampled 28 s after 45 to 50 s of warm-up.
Each node of one cluster ran its own variant. Three equal nodes differed by 2% in their CPU relative to their kernel time in sends, and two by 9% in a busier run. **Each comparison is one run**, and every
run was invalid through generator lag. The VM has no hardware counters, so TLB misses are inferred from the results below.

## Profile

| Stage | Percent of the CPU, without the compiler |
| --- | --- |
| Sends to readers and workers, in the kernel | 29 |
| Receives and polls of the I/O loop, in the kernel | 6 |
| The log's thread, of which `wal.end` is 2.6 | 7 |
| Peer sockets and polls of the shard loop, in the kernel | 6 |
| Apply on three replicas | 10 |
| The leader's check | 5 |
| The rest of the shard loop | 7 |
| I/O loop: deliver and acknowledge 5, flush 4, decode 3, other 3 | 15 |
| Readers' connects 5, page reads and loads 2 | 7 |
| Store, of which zstd is 2.2 | 5 |
| Listings | 2 |
| Collector and RocksDB's threads | 1.5 |

No Java method has 1% by itself. The frames of the features since 0.3.0 are small: 1% for generations, 0.2% for the request order, and 0.1% each for tail leases and savepoints.
That counts the two innermost frames of each sample. Release 0.3.0 was not run beside it.

## Changes

| Change | Result |
| --- | --- |
| An attempt keeps its last seven fragment slots beside its fields, and remembers that it has no provisional subscriber | Apply took 10.2 and 10.3% of two nodes' CPU, against 11.3% of the third. The two were not measured separately. The write of the slot had taken 0.8% |
| A listing selects its page's unwritten streams from an array of hashes | Removes a sort of all of them, 0.3%, and a read of each, up to 0.5% |

## What failed

We guessed that more misses could overlap, as [on the shard loop](shard-loop.md#prefetching-took-four-tries). They only moved into the prefetch loops.

| Change | Percent of a node's CPU, without and with it |
| --- | --- |
| Follow the chains of deliveries and responses on the I/O loop level by level, through one virtual call per object | 6.3 and 7.5. The deliveries fell by 1.3, and the prefetch took 1.5 |
| The same for the connections of a poll | Decoding fell by 0.5, and the prefetch took 0.7 |
| Prefetch an attempt's last block of fragments, and the slab's free bytes | Apply: 10.3 and 10.1 |
| Read all fragments of a chain before copying them | 1.6 and 1.8 |
| Keep the idle attempts' write times in an array | No gain: the filter left most of them |

## Huge pages

With those prefetches on both nodes, `-XX:+UseTransparentHugePages` cut the Java stages by 21% and the node's CPU by 11%. Against the node without the prefetches, that was 15 and 7%.

| Attempt against [the stall](huge-pages.md) | Result |
| --- | --- |
| `-Xms3g -Xmx8g`, so that only new objects get huge pages, and evacuation does not | Failed: the node had 24 MB of them. Shenandoah apparently allocated from the uncommitted end |
| `-XX:ShenandoahGarbageThreshold=80`, which evacuates less | `heavy-writer-40mb` had a worst window of 126 ms, where that entry has 729. `one-record-attempts-30k` took 81 µs per append, against 100 with the default options; both fell 30 s behind |

A cold ingest was not tested with the second, so the default options are unchanged.

## Bursts

CPU time per thread and 2 s, summed over the nodes, beside a steady 3.2 to 4.2 cores:

| Source | Extra cores |
| --- | --- |
| C2, still 45 to 75 s after the load began | 0.1 to 0.55 |
| A collection, every 30 s | Up to 0.3, for 2 to 14 s |
| A RocksDB compaction | Up to 0.2 |
| Write batches | Under 0.1 |
| The resolvers' sweep, at scale 0.05 | 0.55 |

The sweep's burst remains. While few open streams have been idle for a minute, each page decodes 16,384 rows. Each resolver asks for one page per second whatever its share of the rate,
and a page that ends a shard has no pause. Pacing those pages by the rate would also delay the end markers of terminated workflows, and was not tried.
