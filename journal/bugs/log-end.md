# Damage to the last log blocks looked like a torn tail

A model-run audit of the promises recorded that a log could lose the acknowledged blocks of its last 50 ms before a crash without
any error.

**Cause.** `wal.end` was written on a timer. The reason given, the cost of a second fsync, applies only to a power loss: the page cache
survives a crash of the process.

A first fix wrote the file after each fsync without syncing it, so it could still be old after a power loss.

**Fix.** The log's thread writes and syncs `wal.end` after each block's fsync, before the block is reported durable. The two syncs cannot
overlap: a position that became durable before its block would turn a torn tail into corruption. A start also records the end that it
has recovered, because it reports those blocks as durable.

**Cost.** A second fsync per group commit. The median of 700 sequential HTTP appends to one node rose from 3.85 and 3.76 ms to 4.46 and
3.95 ms, in two runs on a heavily loaded shared machine. The figures in `docs/` predate this change.

An independent model-run test measured three nodes on one shared 32-core machine. Eight HTTP writers each appended single bytes
sequentially to their own stream for 6 s. An `LD_PRELOAD` library delayed each sync.

| Added delay per sync | Runs | One sync | Two syncs |
| --- | --- | --- | --- |
| 10 ms | One each. The baseline is 0.2.0 | 2,115 appends, median 22 ms | 1,109 appends, median 44 ms |
| None | 8 concurrent pairs. The baseline is the same build with the previous log classes | 35,189 appends in total | 34,038, or 3% fewer |

Single runs without a delay ranged from 2,846 to 5,945 appends. Where syncs dominate, the second one doubles the latency.

**Damage to `wal.end` itself.** An invalid file was ignored, because earlier logs have none, so a damaged last block beside it still passed as a torn tail.
Segment version 5 now states that the file is durable. It is one sector, so no crash explains an invalid one, and that is corruption. The cost is that damage to this
file alone makes a node recover from its peers, as damage to any other byte of the log does.

**Test.** `LogDamageTest`, with simulated power loss.
