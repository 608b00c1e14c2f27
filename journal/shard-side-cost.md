# What an append costs between the I/O loop and the disk

## Problem

The goal was 0.8 times the CPU per append of release 0.3.0. The shard loop, the log and the store take two fifths of it. The changes here save about 1% of a node's CPU
on Saltgrove, and the rest of this entry says what stands in the way.

## Counts

Three nodes with two CPUs each ran `saltgrove.toml --scale 0.15` with 30% of its streams, on a shared Intel VM. async-profiler sampled 45 to 85 s after the load began.
A node ran 205 rounds per second. In each it applied six entries of 42 operations, and made 5.4 sends, 5.2 receives, 6.5 blocking polls and four disk requests.

| Stage | µs per append, of 50 | Least possible, estimated | What it waits for |
| --- | --- | --- | --- |
| Apply on three replicas | 4.0 | 1.5 | Memory: a quarter is prefetching. Opens and outcomes take two fifths |
| The leader's check | 2.4 | 0.8 | Memory, partly in the I/O loop's cache |
| Peer sockets and polls | 2.7 | 1.9 | The kernel. Four frames per round are needed |
| Raft, timers and capturing batches | 2.8 | 1 | Cold code and data, once per entry |
| The log's thread, of which `wal.end` is 0.7 | 2.3 | 1.5 | The kernel |
| Store: Zstandard 1.7, gathering 0.5, RocksDB 0.8 | 3.4 | 2.2 | Compression on each replica |
| Reads 0.9 and listings 0.6 | 1.5 | 0.8 | |
| **Total** | **19.1** | **9.7** | |

A later profile had 2,500 allocated bytes per append. Of those, 45% are the payload: once as a request, and once in each replica's log entry.
The compilers took another 4.5 µs in that period: C2 still compiled 13 methods per second on each node.

## Changes

Each node of one cluster ran its own build. Equal nodes agree within about 5% per stage, and each comparison is one run.

| Change | Effect, µs per append |
| --- | --- |
| A replica copies a whole entry into its slab. Operation headers and outcomes use `ArrayCursor` instead of `ByteBuf`. The leader prefetches an append's records | Apply fell from 3.94 to 3.66, and from 4.20 to 3.95 in another run. The check fell from 2.39 to 2.19. Not measured separately |
| Prefetch an attempt's pending slots | Appends fell by 0.25, and the prefetch rose by 0.1. Apply as a whole did not change |
| Prefetch the second entry of a bucket and a commit row's last block, and keep facts about a name beside its state | `ShardBenchmark 100000 20000 2` took 3 to 11% less in six paired rounds, and 7 to 9% with commit headers on `ArrayCursor`. Apply on ingest fell by 3% |

We expected the whole-entry copy to save 0.4 µs, because the profile showed a stall after each small copy. That stall was the miss on the pending slots.

## Not built

The gains are estimates from the counts above.

| Idea | Gain | Why not |
| --- | --- | --- |
| A follower commits once it and the leader have synced, without a notice | 1% | Its readers would wait for its own disk instead of the second fastest, and the commit p99 has 2 to 4 ms to spare |
| Rounds that carry only appends wait longer | None | At scale 0.25 a node proposes about eight prepares and commits per round |
| Rounds of 10 ms | 5% | A commit passes two rounds. It would need readers to see a commit before it is logged, whose offset a failover can change |
| One fsync per round on a fast disk | None | [A copy of the block costs more](block-copies.md) than `wal.end` |
| Followers apply an attempt's appends together | Under 1% | An append touches little besides its attempt, and followers serve two thirds of the provisional readers |
| An append does not write its stream's state | 0.2% | Every reader of the idle time would have to visit the attempts |
| Several shard loops per process | None on two CPUs | The shard loop takes a quarter of a node's CPU and its I/O loop half, so one shard loop suffices for about four CPUs |

C2 thresholds ten times as high left its CPU at 0.8 times, in one disturbed run.
