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

Without shared knowledge, a new page that picks the dead node waits for a whole timeout. A request is therefore also sent to the next node after 300 ms.

## What failed

The first version had a fixed timeout of 1.2 s, hedged only a client's first request, and left keep-alives in the queue of provisional events.
In one run, 32,300 connections failed for 23,300 failover samples, and the window of the pause had a commit p99 of 2,621 ms. We infer that readers
of a busy survivor timed out and moved to the paused node. Catch-up p99 was 2.8 s, which is one response timeout. Now a write that is overdue
passes the loop's backlog, and reconnects are hedged too. These changes and the random timeout were made together.
