# Descriptors, admission and the placement of readers

## Problem

At half load on six machines, each survivor of a failure needs sockets for 15,000 readers and 3,125 workers, under a limit of 20,000 descriptors. Nodes
refused HTTP above 18,228, and the failed machine's readers needed 31 s at p99. Reconnects also competed with commits for the CPU, half of all readers
used a relayed subscription, and a restarted node regained readers only as sessions ended.

## Descriptors

| Use | Before | Now |
| --- | --- | --- |
| Files of the store's index | Up to 1,024 | Up to 256 at this limit, and 1,024 from a limit of 81,920 |
| Log, record segments and the JVM | 376, shared with outgoing sockets | 450. A node of a small cluster had 151 to 156 descriptors other than sockets in all |
| Left to clients and peers when HTTP is refused | 372 | 145 |
| Half-open readers | Up to 1,350 per node, by arithmetic | Closed when they are moved or renewed |

The workload closes the sockets of dead workers, and a reader closes its losing hedge, so neither needed a change. The 31 s are also explained by the reader: after two
refusals it stopped hedging and doubled its timeout, and the failed node was still in its list. It now tries each node once before that.

## Options

| Option | Assessment |
| --- | --- |
| A reader id, by which a reconnect closes its half-open predecessor | Rejected on paper. The generator returns to the same node, but a real reader tries the next, so only the benchmark would gain |
| `TCP_USER_TIMEOUT` | Rejected on paper. It misses a peer or proxy that still acknowledges, and closes slow readers |
| A full node names a node with room | Rejected on paper. That refusal precedes the access check, and trying five nodes takes under 0.4 s of backoff |
| A home replica for each reader, by hash | Rejected on paper. A popular stream would fill three nodes, and gateways would lose all readers |
| **Nodes compare reader counts, and send `move` events** | Chosen. One mechanism refills a restarted node, removes relayed subscriptions and closes half-open connections |

A reader follows a move only to an address in its own `urls`, so a page behind a proxy reconnects once and then declines.

Admission has two queues per I/O loop. By arithmetic, the guaranteed 1,000 resumes per second start a survivor's 2,500 readers about 3.1 s after the failure
if the pressure stays at its maximum. That favors commits over the limit of 3 s.

## Measurements

The changes were made together, and **none was measured by itself**. The runs shared their host with builds, and are invalid by the generator's lag. None had a violation.

| Run | Result |
| --- | --- |
| Saltgrove at scale 0.2 on four nodes with two CPUs, with a power loss and a pause. The generator was saturated, with a lag p99 of 236 ms | Failover p50 2.4 s and p99 4.0 s. 17,987 connections failed for 15,997 failover samples, and 12,021 readers moved in 70 s |
| Scale 0.06 on six nodes, where all 9,000 readers reconnect every 5 s | About 0.42 ms of CPU per reconnect, with the close of the old connection. One run at `241c9af3`, before provisional resume and the inline reads of the replica, had 0.50 ms. Reads from the store fell from 78 to 30 µs |

The second figure is the difference between CPU profiles of 20 s with and without those reconnects, and omits the compiler threads:

| Part | µs |
| --- | --- |
| Accept thread, including its wake-ups | 124 |
| Registration, decoding and parsing the request, and opening the cursor | 113 |
| Responses of the replica, and the first write | 50 |
| Closing the old connection | 42 |
| Description, subscription and reads from memory, in the replica | 41 |
| Reads from the store | 30 |

No part dominates. Read index requests were already batched, and a resume at the tail already read nothing.

## Not done

- Accepting on the I/O loop would save an estimated 80 µs, but a burst of handshakes would then delay commits.
- The subscription's snapshot could replace the description, for an estimated 30 µs. The headers could share a write with the first events.
- Keep-alives cost as much as before. Only a longer interval would cut that, and the timeout of 2.75 s already uses most of the 3 s.
- Tails of `/v1/stream` and reads of several streams are not moved, and the former are not queued.

## Thresholds in 0.4.0

A node compares its reader count with up to eight others every 2 s, and moves up to 200 readers per second and I/O loop.

| Target | Condition |
| --- | --- |
| A replica of the stream, if this node has none | The target has at most 3% more readers per I/O loop |
| Another replica | This node has 6% more readers than the target, for example after the target's restart |
| Any other node | This node has 25% more |
| A replica, or else any other node | This node is [slow](../docs/placement.md#slow-and-restarted-nodes). It then moves up to 1,200 readers per second and I/O loop |
| The same node: `url` is null | The connection is 4 minutes old, and three quarters of the node's sockets are in use. This frees those of readers that have vanished |

A target must be ready, without [CPU pressure](../docs/delays.md#saturation) and below 90% of its sockets.
