# Delaying entries of provisional appends

## Problem

A shard proposed an entry whenever fewer than two were in flight. On a fast disk that makes tiny entries: at scale 0.1
of Saltgrove, three nodes flushed the disk about 2,700 times a second, and a node's log thread took 22% of a CPU.

## Options

These are samples of about 4 s from the first two runs in [garbage-collector.md](garbage-collector.md).

| Batching | Disk flushes | Log thread |
| --- | --- | --- |
| By entries in flight only | 11,455 | 22% |
| Also a 5 ms linger under load | 3,863 | 13% |

Those runs also differ in their collector, and a slower node batches more by itself. The only pair that differs in the
linger alone took 4.70 cores without it and 4.60 with it, at a commit p99 of 149 and 270 ms. That is one noisy run each,
on nearly saturated CPUs, and it shows no latency gain.

## Choice

Above 5,000 appends/s on a node, an entry of provisional appends waits up to 5 ms, on one timer for all shards. Any
other operation or a read ends the wait, so no commit waits for the timer, and an idle cluster answers at once.
