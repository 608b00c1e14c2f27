# The end of a partition

## Problem

In [the third audit](promise-audit.md), the window after a partition had healed reached 2.8 s, twice. Its start cost 275 ms.

Leadership returned to the healed node after about 2 s. A client still had its old connection to that node, with requests
that it had sent into the partition. TCP doubles its retransmission timeout, so after 8 s of loss the next try comes at 12.6 s.
The client had moved those requests elsewhere and stopped timing the connection, so its 4 s timeout had hardly begun.

The simulation hid most of this, because it limited the backoff to 3.2 s. `PartitionHealingTest` showed at most 0.73 s with
that limit, and 4.1 s with Linux's 120 s, which all seeds now use. The gateway of the healed node had the same defect toward
a leader that had never changed: up to 1.0 s after the node was ready again.

Peer links do not have it. They close after 3 s of silence, and a node leads again only after its link has worked for 2 s.

## Options

| Option | Result |
| --- | --- |
| Return leadership later | Not built: the backoff grows with the partition, so no delay suffices |
| `TCP_USER_TIMEOUT`, or a short timeout on all connections | Not built: a slow network would cause reconnects just when it is overloaded |
| When a node becomes leader, replace its connection unless a frame arrives within 150 ms | Failed, with identical latencies. Only the client's direction was stalled, and the node's own announcement still arrived |
| The same, but count unanswered requests and pings, and require a reply | Chosen, in `1d20a32` |

Only a connection that has not worked for 500 ms is tested, so a busy leader keeps its active clients. For the gateway, a
replica that finds its old leader again first reports that it had none. Both reports share a frame; pushing each loss of a
leader at once would add a packet per client to every election.

## Separate machines

Three four-core VMs served `MixedLoad` with 12 streams, over TLS and a tunnelled network. Unlike in the audit, no benchmark ran
beside it. Each cell is the p99 in ms of the worst 5 s window, from a task's scheduled `open` to its reader. No run had a
wrong answer, in 1.3 million committed records.

| Fault on one machine | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| None | 630 | 303 | 210 |
| Start of a partition of 4 to 14 s | 290, 96, 516, 143, 168 | 126, 104, 81 | 398, 350 |
| Its end, with the return of leadership | 308, 57, 104, 102, 59 | 80, 47, 75 | 172, 105 |
| Pause of 5 s | 79, 150 | | 95, 138 |
| Power loss and restart | 443 | | 82 |
| Empty disk and rebuild | 560 | | 255 |
| Disk limited to 20 operations a second | | | 59 |

Run 1 missed 500 ms in four of 67 windows, two of them without a fault. I suspect the growth of the load's heap, which runs 2
and 3 touched in advance. That is not proven: run 2 also had warm servers, and run 3 newer code.
