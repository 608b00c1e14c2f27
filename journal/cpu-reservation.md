# A CPU for each I/O loop

## Problem

At Saltgrove scale 0.25 a node's I/O loop needs 0.8 of its two CPUs, the shard loop 0.4, and the other threads 0.4 in
bursts. A fair scheduler gives the I/O loop half a CPU whenever another thread runs beside it, and its backlog then grows
to hundreds of milliseconds. Most slow windows coincided with a collection. The [idle class](thread-governor.md) helped,
but needed a privilege.

## Options

A script changed the policy of running nodes every 5 s, in two simultaneous runs on a quiet machine. Each row has two
windows of [traced commits](write-priorities.md#changes). Work that one policy defers falls into the next window.

| I/O loop | Collector, compiler and store | Commit p99, ms | I/O loop's wait for a CPU |
| --- | --- | --- | --- |
| Any CPU | Default | 42, 110 | 13 to 18% |
| Any CPU, short time slices for loops and log | Nice 10 | 85, 56 | 15% |
| Any CPU | Idle class | 24, 31 | 7% |
| Its own CPU | Idle class | 20, 21 | 1% |
| Its own CPU, short time slices | Nice 10 | 41, 56 | 1% |
| Its own CPU | Nice 10 | 23, 21 | 1% |

Also tried:

- The idle class with all other threads at nice 19, which guarantees a share and is never undone. On a saturated shared
  machine its p90 was 34 to 241 ms, against 21 to 64 with a reserved CPU.
- Tolerating 1.6 s of starvation in the idle class. The one run collapsed in its warm-up: the compiler starved, the loops
  stayed slow, and the heap grew to 10 GB.
- Nice 19 instead of 10 beside the reserved CPU: 22.9 against 25.5 ms over six windows each, with the same p90. It was not
  taken, because another process could then starve the collector.

## Choice

The last row (`c7bf645`). It needs no privilege, but a reserved CPU's idle time is lost to the other threads, and nodes that
share CPUs would choose the same one. `ReservationPolicy` therefore requires that the node uses much of its CPUs, and backs
off when the loop waits for its CPU all the same.

Larger nodes gained nothing. Each row is one pair of short runs on a shared machine at `f65f657`, with one unprivileged node, one
replica, and Saltgrove with a quarter of its readers. The node reserved half of its CPUs in both rows.

| CPUs | Appends/s | Cores used | Commit p99 with, ms | Without |
| --- | --- | --- | --- | --- |
| 4 | 104,000 | 2.7 | 67 | 52 |
| 8 | 133,000 | 3.5 | 56 | 56 |

## Checkpoints

Slow commits then came in groups, with every stage on the shard loop five times slower. A scheduler trace showed that loop
80% busy for 150 ms. A checkpoint sealed the batches of all shards at once, and the next append to a sealed stream encodes
it at once, outside the limit on background work.

`58d6e72` checkpoints one shard after another, in slices of 32 streams instead of 128. At scale 0.19 on a shared machine, one
run each, the commit p99 fell from 40 to 26 ms. The two parts were not measured separately.

## Result

Two runs at scale 0.25, with the tracing patch and beside a second, overloaded cluster on the same disk:

| Measured time | Commit p99, ms | Acknowledgement p99 | Provisional p99 | µs per append |
| --- | --- | --- | --- | --- |
| 120 s | 45 | 68 | 165 | 52 |
| 90 s, without the final read-back | 25.6 | 47 | 115 | 54 |

In the first, log writes above 5 ms filled 4% of the time, and many slow commits waited 20 ms between the I/O loop and the
generator. What remains is the second CPU: the shard loop, the log and the read threads wait for each other, and up to a
scheduler tick for a background thread.

`saltgrove-faults.toml` at that scale needs six nodes for its sockets. They overloaded the six CPUs and missed every latency
limit, without a violation.

At scale 0.1, two runs with a compressed schedule of faults on a shared machine had no violation. The valid one had 135 ms in
the window of the power loss, 176 in that of the partition, and 272 in that of a pause 19 s after a restart. The other was
invalid through 23 ms of generator lag, and its worst window had 406 ms.

Alone on a quiet VM, `417fb7b` then held the commit limit at scale 0.25 and missed only the provisional one;
[performance.md](../docs/performance.md) has those runs. The fault run there failed at scale 0.15. Its last full-length pass
was at scale 0.1 and commit `1bee348`, with 213 ms, and was not repeated, so a regression is not excluded.
[saturation.md](saturation.md) continues from there.

## Thresholds as of 0.4.0

| Share of its CPUs in use | Effect |
| --- | --- |
| From 25% | Its collector, C2 compiler, store and bulk read threads run at nice 10 |
| From 40% | Each I/O loop gets a CPU that only bulk reads share, unless other threads or processes need that CPU |
| From 65%, if no CPU is reserved | The shard loop stays off the CPUs of the I/O loops and the log |
