# Merging appends when packets queue

## Problem

[On 64 machines](where-the-time-goes.md) the nodes' loops were under 30% busy, so the [pressure level](order-of-priority.md) stayed low and nearly every append and event had its own packet.
The CPU that carried those packets was the bottleneck, and it belonged to the kernel and the tunnel. A round trip between nodes took about 10 ms instead of 2.

## Choice

A node counts the round trips to each peer that exceed the link's usual one by 3 ms. If they are the majority for every busy peer, its congestion level rises by one in each 200 ms, and otherwise it falls.
That level lengthens the merge window and the event hold as the pressure level does, and defers nothing else. It trades the limits of acknowledgements and provisional records for that of commits.

| Signal | Assessment |
| --- | --- |
| A limit on packets per second | The capacity differs by an order of magnitude between networks |
| The machine's CPU use | A quarter of the cores were idle, because the tunnel's threads saturate first |
| The lowest round trip of an interval, as in CoDel | Not built. The delay is scheduling rather than a standing queue, so some packet is probably always prompt |
| **The median round trip to the best peer** | Chosen. One slow peer, a distant one or a slow disk does not raise it |

## On one host

Three nodes ran `saltgrove.toml` at scale 0.05 in a network namespace, once with each build. `tc qdisc add dev lo root tbf rate 4gbit burst 200k limit 200m mpu 9000` limited all traffic to 55,000 packets/s.

| | Commit visibility p99 of each 5 s, from the progress lines, ms |
| --- | --- |
| Without the congestion level | 1,073, 1,163, 1,229, 1,237, 1,540 |
| With it | 55, 51, 301, 79, 82 |

With it, the p99 of acknowledgements was 213 ms, and that of provisional records 295. Without such a limit, at scale 0.14, the level was 0 under the steady load and on the survivors of a power loss.
It rose during the preload, and on the restarted node.

## Question

Does it lower the commit latency of the full load on 64 machines, together with the [shedding of slow nodes](slow-nodes.md)? One host has no such queues.

[Together they did](where-the-time-goes.md#the-second-table): the steady p99 fell from 1,499 to 365 ms, on other VMs. The level averaged 0.39, and all packets fell from 5.9 to 5.2 per append. Its own share of the gain is unknown.
