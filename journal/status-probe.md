# Status during an outage

## Problem

The status was derived from the controller's records. With two of three nodes dead the controller was dead too, so the status
listed three active nodes and no unavailable shard. It missed any outage that stopped the controller, and any full disk.

## Options

Only the last was built.

| Option | Assessment |
| --- | --- |
| Report everything as unknown without a controller | Honest, but names no node, and misses leaderless shards on running nodes |
| Publish each shard's leader in the map | Traffic to all nodes at each election, and a dead leader retracts nothing |
| Use the answering node's replicas | Covers about six shards |
| Ping the nodes, which answer with the groups that they lead | Chosen. A leader without a quorum resigns within the failure timeout, so its claim is current |

Each ping opens a connection, and the status page polls every 2 s, so a request pings at most 64 nodes. A metrics scrape pings only
the members of suspect groups, which is none in a healthy cluster. Counting the local replicas without a known leader would be
cheaper, but would raise an alert during every rebuild.
