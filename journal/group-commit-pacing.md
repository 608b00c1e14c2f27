# Pacing of entries and fsyncs

## Problem

An fsync costs 110 to 250 µs of CPU, plus two thread wake-ups, and each entry costs packets to and from two peers. A log
that syncs whenever it is free therefore takes most of a core on a fast disk, at any load.

## First attempt: a fixed linger

Above 5,000 appends/s on a node, an entry of provisional appends waited up to 5 ms, and any other operation or a read
ended the wait. At scale 0.1 of Saltgrove, the only pair of runs that differed in the linger alone took 4.70 cores without
it and 4.60 with it. Opens, prepares and commits arrive thousands of times a second, so few entries waited, and followers
synced for each of them. `3eb7936` removed it; `8e97637` has it.

## Rounds

All shards of a node now seal, send and sync together, and entries from other leaders wait for the same fsync. One run of
Saltgrove at scale 0.08 (31,000 appends/s, three nodes of two CPUs, `ee9202e`) switched between four rules every 15 s,
three times over, by a patch that was not kept. Each row has six windows of 5 s. Two other clusters used the same disk
and the generator lagged, so the p99 values say little.

| Minimum interval | Server cores | Commit p50, ms | Commit p99, ms |
| --- | --- | --- | --- |
| None | 3.37-3.81 | 5.3-6.5 | 40-389 |
| Adaptive, about 2 ms here | 2.55-2.94 | 8.4-8.7 | 14-76 |
| Fixed, 3 ms | 2.44-2.80 | 8.8-11.3 | 15-202 |
| Fixed, 5 ms | 2.24-2.86 | 12.2-13.4 | 26-160 |

The first 2 ms save 0.8 cores, and the next 3 ms only 0.3. No fixed value suits both Saltgrove, where a commit passes four
rounds within 25 ms, and ingest, where CPU is the limit.

The interval first grew with the square root of the write rate. That gave 3.7 ms at scale 0.25, and a commit p99 of 32 ms
where half the interval gave 19. `0f83b5c` uses the cube root. Since `71ecfbc` it stays at 1.6 ms from 8 to 38 MiB/s,
and then grows linearly; [write-priorities.md](write-priorities.md) has the measurement.

At 478,000 appends/s of ingest, the three log threads took 0.36 µs per append.

## An idle log

The log alone, with one writer: the median time until an entry is durable, in ms. Three alternating runs on a shared machine.

| Writer | Without pacing, buffered (`8e97637`) | Now |
| --- | --- | --- |
| 200 B every 10 ms | 0.82, 0.69, 0.96 | 0.71, 1.36, 0.97 |
| 200 B, back to back | 0.59, 0.55, 0.71 | 0.39, 0.59, 0.61 |
| 16 KiB, back to back | 1.04, 0.90, 1.08 | 1.72, 1.72, 1.69 |

The last row is the cost of measuring load in bytes: a lone writer of large records is paced although nothing can share
its fsync.

## One phase for all nodes

With rounds of 2.5 ms, the log, the peer packets, Raft and their wake-ups still took an eighth of Saltgrove's CPU. Longer rounds did not fit the commit
limit, because each node had its own phase: an entry waited for its leader's round and then for a follower's, and a commit needs two entries.

| Option | Assessment |
| --- | --- |
| Followers sync at once | Not built: up to three fsyncs per round |
| Rounds aligned to the wall clock | Not built: clocks differ by about as much as a round lasts |
| A follower commits once it and the leader have synced | Not built. It saves the commit notice, but a reader could see on a follower what the leader still denies |
| **A peer's entry in the second half of an interval starts the next round** | Chosen in `17b875c4`, with rounds of 5 ms whose fsync starts after 0.5 ms |

`perf stat` then counted 210 fsyncs per second on a loaded node, so few entries miss the shared fsync. The hold of append-only entries and the interval by write rate
went, and the linger grew from 30 to 35 ms. In three runs on a quiet VM the commit p99 stayed at 21 to 23 ms, and the acknowledgement p99 rose from 44 to 49.

We expected to save 3.4 of 54 µs per append. Profiles of separate runs on a busy machine show about 1: peer sends fell from 1.4 to between 0.85 and 1.2 µs, and
the log stayed near 2.5. A saturated loop had already been missing many of its short rounds, and much of the log's cost follows its bytes.
The change was not timed alone on a quiet machine.
