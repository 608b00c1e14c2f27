# Metadata distribution

## Problem

3,000 nodes need the addresses, plans and routes of 6,000 shards. The controller must not talk to all of them, and a
split or move that finishes while the controller is down must still reach clients.

## Options

Only the last was built.

| Option | Drawback |
| --- | --- |
| The controller numbers deltas and pushes them down a tree | Changes made without the controller need a second path, and clients must merge per shard |
| Random gossip | Each record crosses several links per node |
| Last-writer-wins records, flooded in both directions on a tree | Every node holds every record |

Each key has one writer at a time: the controller's leader for nodes and plans, and a shard's leader for its own
descriptor. The Raft term orders the writers. The routing table's version is the sum of the record versions, so it
rises without a central counter, and clients simply keep the higher one.

The tree follows node ids with a fan-out of 8. A new link compares 128 bucket hashes and sends only differing buckets.
Nodes report a silent Raft peer to the controller, which pings that node before it believes the report.

Messages are Java records encoded as Smile. A schema compiler would have added a second set of types and a native build
tool for about twenty small records.

## Results

The controller's requests and planning steps at several cluster sizes are in [operations](../docs/operations.md). In a
steady cluster both are zero.

## What failed

Nodes stayed attached to a parent that was removed but still running, while new nodes avoided it. The tree fell into
two parts, and moves stalled (4 of 3,000 seeds ended with differing maps). Nodes now leave a removed parent.

A root kept its first random upstream. When it was wrongly marked down, it and a child formed a cycle that never
learned of this (1 of 2,000 seeds). A root now draws a new upstream every 5 s.

Only the founder created shards, which works while it holds a replica of each. Founding with 90 processes left most
shards without a leader. The simulation missed it, because it writes the founding disks directly. Nodes that the
founder enlisted now create theirs too; they remember that only in memory, so a wiped disk never does.

## Open

- Clients get each new routing table whole, about once a second while a 3,000-node cluster rebalances.
- A new controller leader examines every node and shard once, and restarts the repair delays.
