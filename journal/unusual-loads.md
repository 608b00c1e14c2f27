# Unusual write loads

## Problem

Ten times the size of one load should cost at most ten times as much, and should not push ordinary streams past their
limits. `bench/workloads/widening/` has the cases, and [the manual](../docs/unusual-loads.md) their figures. All runs were
single, on a shared machine unless they say otherwise.

## Parallel steps: a backlog that fed itself

With 1,000 parallel steps on one stream, that stream's commit p50 was 14.6 s and some deliveries never arrived. Ordinary
p99 was 692 ms. I expected the fence table, but the servers used only 1.6 cores, and the generator's hottest method was the
engine's outcome lookup. `open` lists the stream's prepared attempts, and each writer asked the engine about each one, then
sent its commit again. More prepared attempts meant more work per open, which delayed the commits further.

A writer now skips the attempts of its parallel tasks (167c27a, which also removed a quadratic lookup from the checker). The
stream's p99 fell to 92 ms and the ordinary p99 to 75 ms. Later general work on the node gave 31 and 25 ms.

That change broke an order in the Temporal adapter, which had named a completed activity as concurrent and relied on the
extra queries. I had not run its tests. See [the adapter's entry](temporal-adapter.md).

What remains is linear per step: five scans of the producer's attempts and the rebuilt fence table take 0.45 cores over
three replicas at 500 steps/s. Sorting the attempts by epoch seemed likely to remove about half.

The case missed again at `873001b`: 209 ms on an idle machine, in an invalid run with two generator CPUs, and 37 ms in a
valid one. The scans and the fence table were a third of the shard loops' profile. `f9800e2` sorts the attempts, and checks only
the opened task's attempts unless the open superseded another task. That gave 20 ms, and 1.2 cores in the shard loops
instead of 1.4. Two scans for prepared attempts remain.

## A million records: the reader that never caught up

Commit and withdrawal hardly depend on the attempt's size. But a provisional reader of a 12 MB/s attempt was 4.2 s behind
at p50 and 7.1 s at p99. Once a cursor misses an event, it reads one 128 KiB page per linearizable round trip, which is
about the writer's rate.

Fixed 1 MiB pages would let 1,000 stalled readers hold a gigabyte. A page is therefore a 32nd of what the reader has
consumed in this backlog, between 128 KiB and 1 MiB (df79506). That alone gave 9 ms at p50 and 733 ms at p99.

The p99 came from the commit. A paging reader is always about one page behind, and a cursor that lacked any record at the
commit sent all 120 MB again. It now sends only the remainder and then the commit notice (`68015a3`). On an idle machine
the provisional p99 was 1,466 ms before and 23 ms after, with other changes to the node in between.

## 4 MiB records: at the limit

Ordinary p99 was 41 to 100 ms in five runs, against 17 ms without the large records.

| Guess | Test | Ordinary p99 |
| --- | --- | --- |
| The shared disk | Data on tmpfs | 86 ms, against 99 ms in the next run |
| Page faults of fresh heap | A pre-touched 2 GB heap | 136 ms, on a busier host |

The profile shows about 15 ms of copying per record on the event loops of the three nodes, spread over a dozen call sites
with at most 2 ms each. No single copy is worth removing. Splitting a record over several log entries would let other
streams interleave, but changes the log format and the staging rule.

A later profile showed followers reading these entries back from disk: one entry exceeded the 4 MiB log cache, which
evicted it before it was applied. The cache now holds 32 MiB. On an idle machine `873001b` gave 24 ms, and 37 ms on tmpfs.
I had expected tmpfs to be faster; it may pay for the first touch of each page. The shared machine's disk took 450 MB/s
of synced writes, so three copies of one record need 28 ms there, and only splitting the record would give a margin.

## One-record attempts: at the limit

30,000 attempts/s add about one core, and the ordinary p99 fell from 97 to 42 ms over the measured 20 s, so compilation
had probably not finished. The profile is flat: applying entries takes 0.7 cores and writing rows 0.25.

On an idle machine, general work on the shard loop and the sockets gave 27 ms at `9cdc40d` and 24 ms at `873001b`.

My first version of this workload gave its hottest stream 106 sequential steps/s. Each step waits for its `prepare`, so
that stream fell 24 s behind. It now has a flatter distribution.

## Repeats on a busy machine

At `4a0eefb` the three cases without a margin ran twice more, and all six runs were invalid. The first series ran beside
`restart-3m`, whose worst window was 210 ms. In the second, another process used the same CPUs, steal was 2 to 6%, the cases had an 8 s
warm-up on one running cluster, and `base` itself gave 26 ms. So these runs neither show nor exclude a regression.

| Case | Ordinary p99, ms |
| --- | --- |
| `parallel-steps-1000` | 1,384; 125 |
| `large-records-4mib` | 240; 49 |
| `one-record-attempts-30k` | 72; 313 |

In the first of these runs the backlog grew for 15 s, so a slow node may still fall further behind with many parallel steps.

## The runs of release 0.1.0

| File | Load | Server cores | Ordinary p99, ms | The load's own p99, ms |
| --- | --- | --- | --- | --- |
| `base` | None | 1.9 | 10 | |
| `one-record-attempts-3k` | 3,000 attempts/s | 2.0 | 13 | Commit 15 |
| `one-record-attempts-30k` | 30,000 attempts/s | 2.7 | 24 | Commit 34 |
| `large-records-410kib` | Four 410 KiB records/s, data on tmpfs | 1.4 | 8; 9 on disk | Commit notice 20 |
| `large-records-4mib` | Four 4 MiB records/s | 1.8 | 24; **37** on tmpfs | Commit notice 38 |
| `long-attempt-100k` | 100,000 records per 10 s attempt | 1.7 | 12 | Commit notice 8; provisional 12 |
| `long-attempt-1m` | 1,000,000 records per 10 s attempt | 1.7 | 21 | Commit notice 44; provisional 23 |
| `withdrawal-100k` | A 100,000-record attempt fails | 1.8 | 17 in the worst window | Withdrawal 16 |
| `withdrawal-1m` | A 1,000,000-record attempt fails | 1.9 | 23 in the worst window | Withdrawal 24 |
| `parallel-steps-100` | 100 parallel steps on one stream | 2.0 | 11 | Commit 10 |
| `parallel-steps-1000` | 1,000 parallel steps, on a shared machine | 2.3 | 20 | Commit 28, over all readers |
| `many-readers-1k` | One stream of 40 records/s with 1,000 readers | 2.0 | 12 | Commit 99; provisional 59 |
| `many-readers-10k` | The same with 10,000 readers | 2.8 | 10 | Commit 249; provisional 184 |

With `cold-reads-*`, the catch-up p99 exceeded the transfer at 12.5 MB/s by 7 and 0 ms, on 2.0 and 2.1 server cores.
