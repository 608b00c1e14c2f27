# Compression of stored records

## Problem

Saltgrove's full load writes about 10 TB a day per copy, and keeps it for a week. Ingest has about 0.5 µs per append and
replica for the whole store, which is 4 ns per byte.

## Measurements

A throwaway program compressed 16 MiB in blocks of 16 KiB, three times, on one thread of a busy shared machine. Each cell
is the stored bytes per payload byte, then the range of CPU in ns per byte. Attempts had 20 records. The JSON events
have a type, a UUID, a sequence number, a time and one word of English text; they are synthetic too.

| Codec | Ingest | Saltgrove | JSON token events | Decompression, ns per byte |
| --- | --- | --- | --- | --- |
| LZ4 | 0.73, 1.5-1.8 | 0.54, 1.1-1.5 | 0.19, 1.0-1.1 | 0.3 |
| LZ4, acceleration 16 | 0.78, 0.4-0.5 | 0.56, 1.0 | 0.29, 1.0 | 0.3-0.5 |
| LZ4 in pure Java | 0.74, 5.8-13 | 0.54, 4.8-11 | 0.19, 3.1-3.3 | |
| Zstandard -20 | 0.74, 0.9-1.0 | 0.60, 1.3-1.6 | 0.31, 1.4-1.6 | 0.5-0.7 |
| Zstandard -1 | 0.67, 2.0-2.7 | 0.50, 2.0-2.5 | 0.14, 1.6-1.9 | 0.7-1.0 |
| Zstandard 1 | 0.55, 3.0-3.6 | 0.41, 2.8-3.9 | 0.11, 2.1-2.4 | 0.9-1.8 |
| Zstandard 3 | 0.56, 4.9-5.5 | 0.42, 4.1-5.6 | 0.12, 3.1-3.6 | 1.2-1.6 |
| Zstandard 1, blocks of 2,400 B | 0.60, 3.5-6.7 | 0.45, 4.0-5.0 | 0.16, 4.2-4.3 | 1.8-1.9 |
| Zstandard 1, blocks of 64 KiB | 0.55, 3.6-4.4 | 0.41, 2.8-3.4 | 0.11, 1.7-1.8 | 0.8-1.5 |

We had assumed that ingest's records were incompressible. Almost half of each is the checker's envelope.

## First choice

Zstandard 1. Against LZ4, which `b52297e` removed and `01af4f4` still has, it saves 23% of Saltgrove's disk and 39% for
token events. It costs about 1.2 µs more per 200-byte append on three replicas, out of a budget of 60. Blocks of 12 to
16 KiB get nearly all of the gain, and a read must decode a whole block.

On ingest it would cost 1.2 µs per append, most of the store's budget. Blocks that do not shrink to half therefore switch
compression off for a while. This gives up 45% of the disk for such data. The threshold is a judgement, made knowing that
it lies between the ratios of the two workloads. Level -50 for those blocks was tried first, and saved only 14%.

## Cheaper settings

Level 1 later took 3.8% of the servers' CPU on Saltgrove, more than any other part of the store. A throwaway program compressed
1,000 blocks from a real node's segments, and 600 blocks of synthetic token events, in five alternating passes. Times are thread
CPU in ns per byte, on a busy machine.

| Codec | Saltgrove: size | Compression: best, median, worst | Decompression | Token events: size | Compression |
| --- | --- | --- | --- | --- | --- |
| Zstandard 1 | 0.416 | 2.07, 3.99, 4.07 | 1.42 | 0.107 | 2.82 |
| Zstandard 1, `minMatch` 7, `hashLog` 12 | 0.418 | 2.09, 3.06, 3.97 | 1.23 | 0.106 | 2.74 |
| Zstandard -1 | 0.491 | 1.30, 1.48, 2.82 | 0.46 | 0.131 | 2.32 |
| Zstandard -5 | 0.502 | 1.12, 1.20, 2.18 | 0.44 | 0.186 | 1.99 |
| Zstandard -20 | 0.537 | 0.89, 0.94, 1.84 | 0.44 | 0.260 | 1.84 |
| LZ4 | 0.509 | 0.86, 0.94, 1.87 | 0.20 | 0.181 | 1.21 |

We had expected a smaller hash table and longer matches to make level 1 cheaper. Their best times are the same.

## When writing, or later

`5203a98` writes rows uncompressed, and has the segment compactor rewrite each full segment at level 1. `3a3d6ea` removes it.
The table has shares of the servers' CPU in percent, from [these runs](store-cpu.md#result), which had no faults. Both designs had
write batches of 20 s.

| | When writing, level -1 | Later, level 1 |
| --- | --- | --- |
| Compression | 1.4, 1.9, 1.5 | 3.1, 1.9 |
| Reading, writing and indexing the rows again | 0 | 1.5, 1.0 |
| RocksDB's flushes and compactions | 0.3, 0.4, 0.2 | 1.6, 1.0 |
| The whole store | 11.2, 12.2, 10.3 | 16.1, 13.0 |
| Garbage collection | 2.2, 1.9, 1.8 | 4.1, 3.5 |
| Segment bytes per payload byte at the end of one run | 0.48 | 0.41 |

Level 1 when writing stored 0.43 bytes per payload byte.

## Choice

Level -1, when writing. Saltgrove keeps nearly every record for a week, so deferring saves no compression, and adds a read, a write
and an index row for each row, and a flush before a segment's deletion. It could pay only where records expire within minutes, or
where a node has idle hours and the disk space to wait for them.

Level -1 buys 1 to 2% of the servers' CPU with 13% more disk in those runs, 18% on the sampled blocks and 22% for token events. We
took it because CPU limits the main job; where disks are the larger cost, level 1 is the better setting. LZ4 would save an estimated
0.6% more, but needs a new format version and 38% more disk than level -1 for token events.

Saltgrove's blocks now shrink to just under half, so the threshold for pausing compression moved to two thirds. From the tables above
and in [prefix-packing.md](prefix-packing.md), we estimate that ingest's packed records shrink to 0.8 and stay uncompressed.

## Level -3

Compression later became the store's largest part. The same kind of program compressed up to 1,500 blocks of a node's segment in seven
passes. Times are the best and the median, in ns per byte.

| Codec | Saltgrove: size | Time | Token events: size | Time |
| --- | --- | --- | --- | --- |
| Zstandard -1 | 0.482 | 1.25, 2.31 | 0.123 | 1.29, 1.30 |
| Zstandard -3 | 0.487 | 1.05, 1.86 | 0.143 | 1.15, 1.19 |
| Zstandard -5 | 0.492 | 0.96, 1.52 | 0.177 | 1.13, 1.16 |
| Zstandard -10 | 0.508 | 0.86, 1.40 | 0.239 | 1.16, 1.18 |
| LZ4 | 0.501 | 0.74, 1.36 | 0.175 | 0.84, 0.86 |

The store now uses level -3. Lower levels are faster only on Saltgrove's synthetic text, and `hashLog` 10 changed nothing. LZ4 would save
an estimated 1% more of the servers' CPU, for a new format version, another native library and 22% more disk for token events.
