# The store's CPU on Saltgrove

## Problem

At scale 0.18, the store and the listings took about 17% of the servers' CPU. The goal was half of that. We removed about a
quarter.

## Result

Each cell has the shares of three runs, in percent of the three nodes' CPU samples without the compiler. The runs used
`saltgrove.toml --scale 0.06 --warmup 70 --duration 40`, and the two builds alternated. The machine's load average was about 70 on 32
CPUs, so every run was invalid through generator lag, and the latencies say nothing. No run had a violation.

| Part | Before | After |
| --- | --- | --- |
| Compression | 3.4, 2.3, 3.1 | 1.4, 1.9, 1.5 |
| Gathering and writing rows | 1.3, 1.2, 1.3 | 1.0, 1.4, 1.0 |
| RocksDB writes | 1.3, 0.8, 1.1 | 0.6, 0.8, 0.6 |
| Capturing batches on the shard loop | 1.1, 0.8, 0.9 | 0.5, 0.7, 0.5 |
| Flushes, compactions and reclamation | 0.7, 0.5, 0.4 | 0.5, 0.5, 0.4 |
| Reading and decoding blocks | 2.1, 1.7, 1.8 | 1.2, 1.2, 0.9 |
| Index seeks and the rest of a read | 1.4, 0.9, 1.0 | 1.3, 0.9, 0.8 |
| Listing tailed streams | 1.1, 0.9, 1.0 | 0.6, 0.6, 0.6 |
| Other listings | 1.5, 1.8, 1.5 | 1.6, 1.7, 1.7 |
| Loading cold streams | 2.7, 2.5, 2.5 | 2.6, 2.5, 2.4 |
| **Total** | **16.4, 13.5, 14.5** | **11.2, 12.2, 10.3** |

The second build also had the longer cache timeout that is rejected below.

## Changes

The changes ran together. Each row names the evidence that concerns it alone.

| Change | Effect |
| --- | --- |
| [Zstandard level -1](compression.md) (`f9a64de`) | 37% less CPU to compress, and 68% less to decompress |
| A changing batch stays open for 20 s instead of 5 (`24ab545`) | A node wrote 85, 90 and 75 thousand rows instead of 149, 141 and 133 thousand |
| Up to 32 segment files stay open (`5aac0cf`) | Opening and closing had taken 0.4% at scale 0.18. Reads across a week of segments will gain little |
| The listing of tailed streams reads only uncached rows (`722353b`) | Its row above |
| Resolvers share one pass over a shard's attempts for 1.5 s (`722353b`) | `StreamCache.listAttempts` takes 0.1%, but the listings' total did not fall |

Longer batches keep up to four times as many records on the heap, within the same memory budget. They do not lengthen a
restart, because only a flush makes the store durable. Their effect on the commit p99 of a quiet machine was not measured.

We had assumed that the pass over all attempts was most of the listings' cost. At this scale the sweep of stored streams and
the copies of the tailed streams are larger, and the sweep copies a longer list of unwritten streams now.

## What failed

- **Bloom filters on the prefixes of record keys.** In one pair of runs at scale 0.08, seeks took 0.67% with them and 0.50% without;
  relative to the unchanged cold loads, 0.20 and 0.22. RocksDB has also fixed several wrong answers from prefix seeks with
  partitioned filters or range deletions, and the store uses both.
- **Caching a stream for 3 minutes once a command has loaded it.** Loads fell from 4,649, 4,677 and 4,665 to 4,441, 4,123 and
  4,004. That is about 0.25% of the CPU, for a larger live heap. A run of many minutes might show more.
- **`Env.lowerThreadPoolCPUPriority`.** It sets nice 19, which a process without privilege cannot undo. A throwaway program wrote
  12,500 rows/s to 1.5 million keys for 300 s, flushed every 6 s, and shared one CPU with spinning threads. Each row is one run.

  | Lowered pools | Spinning threads | Most level-0 files | Slowest flush, ms | Slowest write, ms |
  | --- | --- | --- | --- | --- |
  | None | 1 | 4 | 707 | 239 |
  | Compaction | 1 | 13 | 541 | 132 |
  | Compaction and flush | 1 | 9 | 59,545 | 28,858, with write stalls |
  | None | 3 | 4 | 533 | 183 |
  | Compaction | 3 | 18 | 11,785 | 231 |

  RocksDB slows writes at 20 level-0 files, and each such file adds a filter lookup to every cold load. Both pools therefore keep
  their priority.

## Open

A cold load is the largest remaining part, at over 100 µs of CPU on this machine. Its profile is flat across RocksDB's filter,
index and data blocks, which suggests CPU cache misses. Unpartitioned filters and indexes outside the block cache would need fewer
lookups, but their memory would grow with the number of stored streams.
