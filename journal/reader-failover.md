# Failover of a failed machine's readers

## Problem

A failed machine's readers needed 8 s to catch up, against a requirement of 3 s at p99. The load generator's readers also differed from
real ones: they derived their keep-alive interval from the workload's limit, and told each other which nodes had failed.

About 105,000 of Saltgrove's 150,000 readers are silent at any time. At 10 µs per socket write, a keep-alive every K seconds costs an
estimated 2.6 / K µs per append.

## Options

| Option | Assessment |
| --- | --- |
| A keep-alive every 0.5 s, for a failover in 1 s | Not built: 5 µs per append |
| Every 1.4 s, with a timeout of 2.1 s, as the TypeScript reader did | 1.9 µs. All readers of running attempts time out together |
| A standby connection to a second node, which reports the first one's failure | Not built. It needs no periodic write, but doubles the sockets, which already set the number of nodes |
| TCP keep-alives or HTTP/2 pings | A page can neither configure nor observe them |
| **Every 2.2 s, but 0.6 s after a provisional event** | Chosen: 1.2 µs. The short interval is nearly free, because 99% of records follow within 320 ms |

The timeout after a provisional event is random, from 1.2 to 2.2 s, which spreads the reconnects. An isolated node ends its tails between
1.2 and 2.2 s instead of 2 and 4 s. The unit test of that grace period changed with it, from 1.95 to 1.15 s. The process test that pauses two nodes for 1 s did not.

Without shared knowledge, a new page that picks the dead node waits for a whole timeout. A request is therefore also sent to the next node after 300 ms,
or after 1 s if it follows a failure.

## What failed

The first version had a fixed timeout of 1.2 s, hedged only a client's first request, and left keep-alives in the queue of provisional events.
In one run, 32,300 connections failed for 23,300 failover samples, and the window of the pause had a commit p99 of 2,621 ms. We infer that readers
of a busy survivor timed out and moved to the paused node. Catch-up p99 was 2.8 s, which is one response timeout. Now a write that is overdue
passes the loop's backlog, and reconnects are hedged too. These changes and the random timeout were made together.

Hedges exhausted a generator process's file descriptors in two runs, so it now holds at most 1,500. An isolated node counted its polls, which are late
under load, and now uses elapsed time.

One run found a wrong answer: after its pause, a node sent `caught-up` at offset 37 of 81. The cursor had joined a shared feed that still lagged.

## Measurements

Saltgrove ran at scale 0.12 with a fifth of its open streams, which is 44,000 appends/s and 18,000 readers, on three nodes with two CPUs each. Builds
and other clusters shared the host. Each figure is the failover p99 of one event, in ms. An asterisk marks an invalid run.

| Version | Power loss | Pause | Partition |
| --- | --- | --- | --- |
| Counted polls, and reconnects hedged after 300 ms | 2,818\*, 2,818\* | 2,867\*, 2,818\* | 4,555\*, 3,572\* |
| Final | 2,769 | 2,818 | 2,654, 3,097\*, 3,244 |
| Final, in [random workloads](random-workloads.md) 3, 5 and 6 | 2,834, 2,785, 2,867 | 2,884 | 2,425. Outbound only: 5,308 |

The two slow partitions moved 8,500 and 7,600 readers instead of 6,000, and the two survivors needed up to 0.8 s to serve them. A node that can still
receive does not count as isolated, so an outbound partition **misses the limit**.

Saltgrove needs 0.14 keep-alives per append. With 30,000 idle readers, a profile gave 25 µs for each, and not the assumed 10.
That is 3.5 µs per append, in a run whose servers took 77.
