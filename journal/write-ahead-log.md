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

These runs had no batching timer. [Pacing](group-commit-pacing.md) came later.

## Direct writes into recycled files

The first version appended to buffered files. A C program timed a write and its `fdatasync`, 1,000 times for each cell,
as the median time and the mean CPU in µs:

| File | 16 KiB | 256 KiB |
| --- | --- | --- |
| Buffered, growing | 567, 244 | 796, 329 |
| Direct, growing | 483, 205 | 618, 205 |
| Direct, after `fallocate` | 438, 166 | 712, 235 |
| Buffered, overwritten | 300, 123 | 425, 172 |
| Direct, overwritten | 306, 116 | 373, 121 |

Overwriting gains the most, and direct I/O adds to it for large blocks. `3eb7936` does both. Recovery can then no longer
rely on the file size, and record checksums need the salt: otherwise a torn block could be completed by a valid record
from the file's earlier use.

An idle node still occupies kilobytes, because the first spare file is filled only when a segment is half full. The price
is the first segment, in which each padded block extends the file: 0.68 to 1.17 ms for a 200-byte entry, against 0.53 to
0.75 before. Recovery also reads from the disk now: 0.16 s for 50 MiB and 1.9 s for 507 MiB, on a shared machine.

## Evidence

`WriteAheadLogTest` damages each byte of a two-segment log in turn, and cuts the power at 2,400 random syncs. In the
cluster simulation, removing the directory sync after a segment's creation gave a violation in 41 of 300 seeds.
