# Records in RocksDB or in flat files

## Problem

At 250,000 appends/s of `ingest.toml` (`088301d`), the store's write thread took 13.5% of a node's CPU samples, RocksDB's
flushes 6.4% and its compactions 14.2%. LZ4 alone was 7%, because each compaction compressed the records again.

The roofline is far lower. An attempt is 2,400 bytes. Gathering its 20 records costs 2 to 3 µs of cache misses, a direct
write 0.3 µs (117 µs per MiB), and an index row about 2 µs. The disk wrote 1.2 GB/s. A million appends/s on three nodes
that share it need about 0.4 GB/s for the logs and 0.4 GB/s for one copy in the stores, so it has no room for a write
amplification of 5.

## Options

`01af4f4` has all three layouts, selected by a property in `StoreBenchmark`. `b52297e` removes the two in RocksDB.

The benchmark writes the record rows of 100,000 streams, then deletes streams as fast as they grow, and reads whole
streams after emptying the page cache. CPU is that of the whole process, with the benchmark's own. The three ran side by
side, once, with 800,000 attempts per phase, on a shared machine with a load average near 55.

| | RocksDB, LZ4 | BlobDB, LZ4 | Segments |
| --- | --- | --- | --- |
| Growth: CPU per attempt, µs | 34.6 | 32.8 | 11.7 |
| Growth: bytes written per payload byte | 2.22 | 1.43 | 1.06 |
| Steady state: CPU per attempt, µs | 88.5 | 86.3 | 57.4 |
| Steady state: bytes written per payload byte | 4.72 | 2.23 | 2.32 |
| Steady state: disk bytes per live payload byte | 1.00 | 1.22 | 1.51 |
| Cold read of a stream, p50 and p99, ms | 1.7, 24 | 2.0, 41 | 3.4, 91 |
| Cold read: CPU per attempt, µs | 41 | 90 | 158 |

Segments won, because every record is written three times and few are read cold. They lose on cold reads: compaction
gathers a stream's history, while a segment has one piece of it per write batch. They also take more space, partly
because these records are [stored uncompressed](compression.md).

The steady state misses the budget of 10 µs by far. A deleted stream has only eight attempts here, and costs three index
seeks. Compaction then reads two bytes and rewrites one for each byte that it frees.

## Steps

Each is one run, on the shared machine.

| Change | Effect |
| --- | --- |
| Segments, and one row for a stream's commits with their records | Store and RocksDB threads: 34% of a node's samples, then 11% of the cluster's CPU |
| Deletion rows instead of an index lookup for each row of a compacted segment | Removes 19% of the benchmark's samples |
| Reusing Zstandard contexts. Creating one probably traps on CPUID | Removes 6% of them |
| Sorting packed numbers instead of rows | 1.4% of a node's samples, then under 0.9% |
| Encoding rows straight into the block, and that sort | Growth: 11.5 µs, then 10.1 |
| Universal compaction for the locations | Steady state: 56.3 µs, then 51.9; 2.53 bytes written, then 2.36 |

At 478,000 appends/s (`bc4f6fa`), the three replicas spent 1.5 µs per append on store writes, flushes and compactions,
and 0.55 µs on row loads and attempt listings.

## What failed

- Trusting the deletion rows first brought rows back. A crash restarted a half-finished compaction, which copied rows
  that had been moved and then deleted. `SegmentedStoreTest`'s crash test found it; a segment now stores its progress.
- Gathering an attempt's records is the largest remaining part, at 100 to 170 ns each. Touching them first, one attempt
  at a time or sixteen in lockstep, gained nothing outside the noise.
- Deleting a shard now costs time for each row: 2.1 s for 1 GiB and 5.5 to 7 s for 3.9 GiB. As one write it would hold
  up all other shards, so it runs in steps.

## Open

Reading a stream's rows concurrently would hide most of a cold read's latency. Compaction could also gather them.
