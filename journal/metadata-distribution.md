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
descriptor. The Raft term orders the writers.

The tree follows node ids with a fan-out of 8. A new link compares a checksum, then 1,024 bucket hashes, and sends only differing buckets.
Nodes report a silent Raft peer to the controller, which pings that node before it believes the report.

Messages are Java records encoded as Smile. A schema compiler would have added a second set of types and a native build
tool for about twenty small records.

## Results

The controller's requests and planning steps at several cluster sizes are in [the manual](../docs/scale.md#the-controllers-work). In a
steady cluster both are zero.

## What failed

Nodes stayed attached to a parent that was removed but still running, while new nodes avoided it. The tree fell into
two parts, and moves stalled (4 of 3,000 seeds ended with differing maps). Nodes now leave a removed parent.

A root kept its first random upstream. When it was wrongly marked down, it and a child formed a cycle that never
learned of this (1 of 2,000 seeds). A root now draws a new upstream every 5 s.

Only the founder created shards, which works while it holds a replica of each. Founding with 90 processes left most
shards without a leader. The simulation missed it, because it writes the founding disks directly. Nodes that the
founder enlisted now create theirs too; they remember that only in memory, so a wiped disk never does.

## Routes for clients

At first each node built the whole routing table after a change and pushed it on every connection. With 3,000 nodes that
is about 200 KB, and a client with a connection to each leader received it 3,000 times.

| Option | Outcome |
| --- | --- |
| Deltas against the client's version | Not built. Maps merge records in different orders, so no two nodes share a history. Each change would still reach a client once per connection |
| One designated connection for the table | Not built. Each client would still hold 6,000 routes |
| A node pushes its own shards, and clients request the rest by region | Chosen, in `23baba8` |

A client is connected to the replicas of the shards that it uses, so the pushes cover their splits and moves. A request
names one of 256 fixed regions, which lets both ends remove duplicates with a bit set. It goes to a random connected node
on each 50 ms tick, so a silent node costs one tick.

## Founding 3,000 nodes

These were changed from an estimate, before the first large run, so their separate gains are unknown.

- Each waiting node polled the founder, which scanned all candidates per request and then encoded the map per node. Now
  the founder names a source in a tree with a fan-out of 64, and a map keeps its encoding until it changes.
- Records are Smile arrays without field names.
- A node that starts early would report its late peers. It now waits 2 s per 100 nodes before it reports a peer that has
  never answered. The first version applied this to all peers, and a simulated repair took 57 s instead of 12.
- A new controller leader loads the placement in short tasks, and a status is built off the shard loop. Either could
  otherwise block the loop for longer than the failure timeout.

On 1,000 real machines, the one-core founder enlisted 2,985 nodes and started in 28 s. All 3,000 were ready 33 s later.

## Open

- A new controller leader examines every node and shard once.
- When 50 of 1,000 machines stopped with the controller's leader, their nodes were marked down after 7 to 21 s. Each
  report first waits 2 s for the old leader, and the controller's ping another 2 s. The rest is not explained.
