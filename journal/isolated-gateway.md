# Readers of an isolated node

## Problem

A node that is cut off from its peers still accepts readers. A new one waited for its own 2 s timeout, so catch-up p99 was 2.3 s
in a partition, against a limit of 500 ms.

## Choice

A shorter subscription timeout was rejected without a run: it cannot tell isolation from a slow failover, and would end tails on
healthy nodes. Since f7d56c7, the gateway asks the failure detector whether the node reaches a majority in any of its groups.

- New tails, and those younger than 750 ms, fail at once, since they have the 500 ms limit.
- Older tails have 10 s. They end between 0.25 s and 2.25 s, so a short interruption ends none, and the other nodes get no burst.

## Result

One run of `saltgrove.toml` at scale 0.05 for 60 s, with a 15 s partition of one of three nodes, on a shared machine: catch-up p99
56 ms and at most 395 ms, reader failover p99 2.9 s, commit visibility 164 ms in the worst window, no violation.

A paused or powered-off node cannot refuse anyone, so its readers still depend on their own timeouts. A one-way partition was not timed.

## The grace period was too short

In one of three runs of the 1 GB stalled-reader test, on an oversubscribed machine, a healthy reader's response ended
early. That run did not record the `failure` event. We guessed at the gateway's 3 s and 5 s timeouts, and paused nodes
under 60 tails to see which stall ends a response:

| Paused nodes of three | Duration | Ended tails, of 20 per node |
| --- | --- | --- |
| One | 1, 4 and 10 s | None |
| All | 1 and 10 s | None |
| Two | 0.5 s | 4 on the third node |
| Two | 1 and 2 s | All on the third node |

Only the isolation rule did, and it sent the readers from the one healthy node to the two stalled ones. Pausing two nodes
for 1 s made the 1 GB test fail in the same way. That this also caused the first failure is an inference.

Established tails now end between 2 s and 4 s of isolation, and the test includes that pause. In a real partition they
move 1.75 s later, against a limit of 10 s.
