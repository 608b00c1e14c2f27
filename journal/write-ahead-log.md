# One log per node, framed by fsync

## Problem

A node has tens of Raft groups, and an fsync costs about 0.6 ms and 250 µs of CPU. Recovery must also tell a torn tail
from corruption. Mistaking a torn tail for corruption is the dangerous direction: a corrupt replica discards its state,
and a power loss can tear the tails of all replicas at once.

## Options

Only the last one was built. The others were rejected by reasoning.

| Rule | Flaw |
| --- | --- |
| Stop at the first bad record | Silently drops acknowledged entries behind a flipped bit |
| A bad record before a valid record is corruption | Sectors of one unsynced write persist in any order, so a power loss looks like corruption |
| Frame each fsync as a block with a fixed magic number, and search for a later block | A user's record can contain a valid block header, and so turn a torn tail into corruption on every replica |
| The same, with a random salt per segment instead of the magic number | Damage in the very last block passes as a torn tail |

A block is written only after the previous one is durable, so a later block proves that the damaged one was durable. The
remaining flaw leaves an old log, which the recovery rule handles on every start. Blocks also make all writes of one
loop task atomic.

## Gain from group commit

Entries of 16 KiB, three runs each, on a heavily loaded shared machine:

| Concurrent groups | MiB/s | Write thread CPU per entry, µs |
| --- | --- | --- |
| 1 | 14, 19, 13 | 344, 246, 264 |
| 4 | 68, 80, 36 | 77, 71, 88 |
| 64 | 366, 413, 268 | 14, 13, 15 |

There is no batching timer. An idle log syncs at once, and batches grow with the load.

## Not tried

Overwriting recycled segments with `O_DIRECT` should shorten each sync, because no file size changes. Growing, buffered
files were chosen because an idle node then occupies kilobytes, and many nodes share a machine. The salt already makes
stale blocks in a recycled file harmless, but recovery would have to stop relying on the file size.

## Evidence

`WriteAheadLogTest` damages each byte of a two-segment log in turn, and cuts the power at 2,400 random syncs. In the
cluster simulation, removing the directory sync after a segment's creation gave a violation in 41 of 300 seeds.
