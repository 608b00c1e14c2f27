# Restart, rebuild and cold reads at two sizes

## Changes

These came from reading the code, and none was timed by itself.

- A lost connection restarted a snapshot from its first page. The source now keeps the snapshot and its latest page, and
  requests carry a page index (`202ed29`). A page also proves that the source has not restarted, which recovery relies on.
  A restart of either node still starts again, because the pinned view is gone.
- The receiver requests the next page while it writes one.
- History reads and snapshots could occupy all read threads, while commands waited for their stream rows. They now get
  half of the threads, and a page ends after 64 rows (`bc4f6fa`).

## Runs

`bench/workloads/widening/restart-*.toml` and `cold-reads-*.toml` at `ee9202e`, once each, on three nodes with two CPUs.
Two other clusters ran on the same machine. The ordinary streams took 5,000 appends/s.

| | 300,000 streams | 3 million |
| --- | --- | --- |
| From the start of the process to `/readyz`, after a power loss | 4.8 s | 5.3 s |
| The same with an empty disk | 5.0 s | 13.9 s |
| Ordinary commit p99 in the window of the power loss | 60 ms | 79 ms |
| The worst window during the rebuild | 20 ms | 37 ms |
| Live heap of two nodes, 45 s after the preload | 46, 50 MiB | 57, 63 MiB |
| Allocated native memory | 55, 58 MiB | 198, 201 MiB |
| Resident memory without the heap | 253, 256 MiB | 477, 496 MiB |
| Resident heap | 1.3, 1.5 GiB | 5.8, 6.8 GiB |

A new, empty node takes 3 to 5 s. Each further stream cost 5 B of live heap and 55 B of allocated native memory, or 90 B
of resident memory. Most of that was the block cache, which `c7e0a4f` cut from 128 MiB to 32. A later run with 3 million
streams and five CPUs per node (`bf4af1a`) had 82 and 106 MiB allocated, 396 and 428 MiB resident without the heap, and
72 and 82 MiB of live heap: 54 to 66 bytes per stream. Just after the preload, about 7 GiB were resident, nearly all free heap.
Its rebuild took 15.8 s, with windows of 29 to 46 ms. Its power loss gave 352 ms, directly
after the heap inspection had paused two nodes.

The last row is not live data. ZGC grew the heap during the preload, and had not returned it yet.

The smaller run passed the checker. Both larger runs were stopped by a time limit during the final read-back, so they have
no verdict. Two later runs with three million streams and `--duration 300`, near `c974980` and at `7360d04`, finished without
a violation. They ran on oversubscribed CPUs, were invalid through generator lag, and missed the latency limits, with worst
windows of 1,253 and 643 ms. At the end of the second, the nodes had 204, 247 and 272 MB of live heap and native memory.

| 25 cold reads a second, each of | Ordinary commit p99 by window | Catch-up p99 beyond 12.5 MB/s | Server cores |
| --- | --- | --- | --- |
| 1,000 records | 9 to 14 ms | 7 ms | 2.41 |
| 10,000 records | 11 to 12 ms | 0 ms | 2.56 |

Both passed. Those histories were written at once, which is the best case. In `StoreBenchmark` a stream has a row in many
write batches: on a shared machine the median read took 4.1 ms at a mean of 16 attempts and 21 ms at 64.

Reading one shard's snapshot from a cold cache took 23 s for 1 GiB and 65 s for 3.9 GiB there. Shards are copied
concurrently, but one shard that grows faster than about 50 MiB/s could not be moved.
