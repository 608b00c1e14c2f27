# Consensus core: MicroRaft or a built-in Raft

## Problem

The first version used MicroRaft 0.9, to avoid writing consensus. Reading its source while writing the
adapter raised four concerns:

- it lowers `nextIndex` by one entry per round trip;
- it keeps one append outstanding per follower, so a new entry waits for the previous round trip;
- it treats the leader as durable once `flush()` returns, so an adapter with a non-blocking flush must hold
  acknowledgements until the leader's fsync, and one slow disk delays every commit;
- its log is on the heap, so catch-up from disk had to stop the library, copy, and start it again.

## What was tried

Both cores ran behind one interface, with the same transport, log, recovery and tests. Commit `2a6c188`
has MicroRaft alone. Commit `3b5fc8a` has both (`-Depochstream.builtInRaft=true`), and both pass the 121
tests of that commit. Commit `42025a0` removes MicroRaft.

`ReplicationReport` gave these figures in simulated time, as p50 / p99 in ms, with three voters, 1,000
proposals per second and a 0.5 ms fsync. Failovers use a 1 ms round trip and 200 seeds.

| Scenario | MicroRaft | Built-in | Cause |
| --- | --- | --- | --- |
| Commit, 0.2 ms round trip | 1.0 / 2.4 | 0.7 / 1.3 | Pipelining |
| Commit, 2 ms round trip | 3.9 / 5.8 | 2.7 / 3.2 | Pipelining |
| Commit, 20 ms round trip | 29.8 / 43.3 | 22.8 / 24.5 | Pipelining |
| Commit, leader's fsync 20 ms | 48.9 / 90.7 | 0.9 / 1.5 | Any majority commits |
| Failover, process killed | 12 / 44 | 5 / 6 | Ordered pre-votes, no stagger |
| Failover, node silent | 177 / 308 | 168 / 180 | A refused pre-vote is repeated at once |
| Failover, graceful shutdown | 22 / 34 | 5 / 6 | Mostly the adapter's polling |
| Failover, other follower 1 s behind | 1,136 / 1,183 | 30 / 104 | Rejections carry a hint |

The causes come from reading the code; the mechanisms were not switched off one at a time. The committed
adapter limits an append to 16 entries, which was unfair to the library: it gave 79 / 90 in the third row and
81 / 149 in the fourth. The table uses a limit of 1,000.

What did not favor the built-in core:

- **Code size.** The guess was that the adapter would outgrow a Raft core. It did not: 647 lines, without
  membership changes, against 1,037 lines with them and without the message encoding.
- **Frames.** With a 2 ms round trip, MicroRaft's single outstanding append batches by itself: 1.4 frames per
  entry against 4.0. At 0.2 ms it is 5.2 against 4.0, because it sends each commit index separately. The shard
  already limits its partial entries in flight, so it gets that batching one layer higher.
- **CPU** was inconclusive on a shared machine. Three alternating runs gave 23, 69 and 28 µs per 1 KiB entry
  for MicroRaft, and 24, 23 and 19 µs for the built-in core, simulation included.

## Choice

The built-in core. The last row breaks the 500 ms visibility target, and the time grows with the lag. The
adapter could have patched `nextIndex`, but it already depended on the library's `impl` package for
step-down, pre-votes and match indexes, and pipelining would need a fork.

The price is a consensus implementation with no production history. `replication-testing.md` says how it is
checked.
