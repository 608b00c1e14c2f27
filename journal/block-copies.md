# One serial fsync on a slow disk

## Problem

The [second fsync](bugs/log-end.md) of each group commit doubles the latency where syncs dominate. With one copy of a block, it cannot go: a damaged
block and a torn one have the same bytes.

## Options

A C program wrote a block of 100 KiB every 3 ms, 600 times per row, on a shared VM with a virtio disk.

| Design | CPU, µs | Median, µs | Assessment |
| --- | --- | --- | --- |
| The block, then `wal.end` | 129 | 540 | **Kept for fast disks** |
| The block, and `wal.end` without a sync | 85 | 327 | Misses damage to the last block after a power loss |
| The block and its copy in one write, which the next block overwrites | 88 | 399 | A torn write destroys the previous block's copy, and one truncation removes both |
| The block and a slot of the same file, with one sync | 111 | 509 | The two direct writes are serial, so a network volume gains nothing. Needs a new segment format |
| The same through the page cache | 195 | 512 | |
| The block and a copy in another file, on two threads | 162 | 498 | **Chosen for slow disks** |

We had expected a copy to save the 1.4 to 2.6% of a node's CPU that `wal.end` takes. Every design that detects as much costs about the same or more,
and writes each byte twice. So a node copies blocks only while its syncs of `wal.end` take 1 ms or more. Those are timed on the syncing thread, so a late loop
does not look like a slow disk. The segments are unchanged, and an earlier release ignores the copies.

`wal.end` is written only together with its sync. A write beside a running sync could tear the sector in the page cache while the disk reads it.

## What remains

A crash before `wal.end` covers a block, followed by damage to both the block and its copy, looks like a torn tail. With syncs of 5 ms that window is at most 10 ms.

## Result

Three nodes under a light load, with 1 ms each way between them and an `LD_PRELOAD` library that delays each sync. Cells are the median commit visibility in ms of two
phases of 10 s, in one run per build on a busy shared machine.

| Delay per sync | Release 0.3.0 | With copies |
| --- | --- | --- |
| 5 ms | 23, 26 | 16, 20 |
| 10 ms | 42, 45 | 24, 26 |

Saltgrove at scale 0.05, with 5 ms per sync and no network delay, had a median of 30 ms, against 51 for release 0.3.0, in one valid run each. The log's threads took 0.06 cores per node, against 0.03.
Under that load an entry waits half a round and half a running sync before its own, so 20 ms would need overlapping syncs. Recovery assumes that a block is written only after the previous one is durable.

`BlockCopyTest` cuts the power at each sync, and then flips, truncates and deletes each file in turn. A third of the simulation's seeds copy their blocks.
