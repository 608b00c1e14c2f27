# A connection to each leader, or one to a relay

## Problem

A Saltgrove worker sends 64 appends per second. Divided among three leaders they fill no packet, even with a 25 ms
[linger](client-batching.md). In a large cluster there is a second problem. A worker starts 1.5 attempts per second, and an
unused connection stays open for a minute. By arithmetic, 120 nodes with 62,500 workers would each hold 33,000 connections.

## Options

1. **Direct.** Every command goes to its leader.
2. **Relay all appends** (commit `7da09d9`). One node forwards a worker's appends in batches. Other commands go to the
   leader and take the unacknowledged appends with them, so a failed relay delays no commit.
3. **Relay beyond 16 connections** (commit `4467dda`). Whole attempts use the relay, but only if their leader would need
   another connection.

Relaying every command on a small cluster was not built. It adds two hops to both round trips of a commit.

## Measurements

First, real clients and sessions over loopback, with a stub in place of the shards: 1,000 workers, 65,000 appends/s, three
nodes. One run each on a shared machine. Frames include those between nodes.

| Option | Frames in per append | I/O loops, µs per append | Whole nodes | Clients |
| --- | --- | --- | --- | --- |
| Direct | 0.71 | 27.0 | 36.2 | 40.8 |
| Relay all appends | 0.47 | 29.4 | 36.1 | 33.1 |

Then `saltgrove.toml` on a 32-core machine that ran only these experiments, up to three side by side. Each figure is one run.

| Scale | Nodes | I/O cores, direct | With the relay | All server cores, direct | With the relay |
| --- | --- | --- | --- | --- | --- |
| 0.1 | 3 | 1.30 | 1.37, 1.33 | 3.05 | 3.12, 2.99 |
| 0.25 | 3 | 3.13 | 3.22 | 6.21 | 6.39 |
| 0.5 | 6 | 6.84 | 7.41 | 13.06 | 14.25 |
| 0.15 | 12 | 3.41 | 4.01 | 9.16 | 9.63 |

The runs at scale 0.25 and 0.15 exceeded the generator's lag limit. The direct run on 12 nodes did so by far (133 ms), which
batches its appends and flatters it. At scale 0.1 the relay added 4 ms to the acknowledgement's p99.

The expected gain was 5 µs per append on three nodes and 11 µs on twelve. That guess was wrong in two ways:

- Forwarding an append costs about 4 µs, not 2, nearly all in cache misses.
- Each I/O loop has its own connection to each node, so forwarded batches shrink as the cluster grows.

The first version also chose a relay only among nodes that advised a linger. A lightly loaded node advises none, so it was
never chosen. This was fixed before the Saltgrove runs above.

## Choice

Option 3. Commit `0fb4124` removed option 2. The relay saves no server CPU, but it bounds connections. Its cost is that a
relayed commit can wait 300 ms for a silent relay. `ChannelRelayTest` kills, pauses and isolates the relay, and the
simulation draws low connection limits. The bound did not hold [on 113 lightly loaded nodes](full-scale-runs.md#liveness-probes), because a worker relayed only while
some node advised a linger. Nearly all of those 6,000 connections per node were idle, so `3ab2c4d` removed that condition. Beyond 16 nodes, most attempts of a
slow worker now take the extra hop at any load. Its latency there was not measured.

## Replace the least recently used connection

[On 64 machines](where-the-time-goes.md) a worker held 60 connections, and the servers sent it 1.76 data packets per append. Three causes added up:

- A request that was 50 ms old connected to all replicas, and the connections stayed for a minute.
- Every worker subscribes to the resolver's four leases, and a client with any subscription pinged **all** its connections every second. That was 0.8 packets per append.
  The earlier guess, that the packets were appends which could not share a frame, explained only the other half.
- The leases kept twelve connections by themselves.

A Saltgrove worker runs only eight attempts at a time, so its current leaders fit the limit in a cluster of any size.

| Option | Data packets from servers per append, without readers and replication | Outcome |
| --- | --- | --- |
| Relay beyond the limit | 2.1, measured on 128 machines | Now only the fallback |
| One home node per worker | About 2.0 on 64 machines, by arithmetic | Not built. Batches between two nodes shrink with the square of the cluster |
| Pack all shards on as few machines as the load needs | About 0.6, modelled | Not built. Nine machines would each need 160,000 packets/s, and these carry about 50,000 |
| Connect for each attempt, and close the least recently used connection | 1.00, measured on 64 machines | Chosen |

A connect costs about ten packets and a token check, once in 42 appends. The nodes' CPU rose from 117 to 120 µs per append, while that of their machines fell from 372 to 357.
The median commit fell from 126 to 68 ms, and the steady p99 from 3.6 to 1.5 s. The shares of the pings and of the limit in that are unknown. TLS handshakes were not measured.

| `WorkerConnectionsTest`, simulated | Before, 48 nodes | 48 nodes | 200 nodes |
| --- | --- | --- | --- |
| Frames from a worker per append | 1.33 | 1.12 | 1.15 |
| Most connections | 27 | 16 | 16 |
| The same through four power losses | 31 | 16 | 16 |
| The same with up to 400 ms added to every response | 48 | 16 | 16 |
| Slowest commit in the power losses, ms | 29 | 50 | 29 |

The first version connected to followers by a request's age. It held 18 to 24 connections on real machines, and 34 in the last case above. It now goes by the leader's silence.

**Not solved.** A worker that holds a resolver's lease lists all its shards, and a client above 500 appends/s never relays, so both exceed the limit. Replication does not shrink with the load of a node:
it cost 0.26 packets per append at 6,000 appends/s per node, and a nearly idle node sends several. Two data packets per append therefore need about that load on each node.

**The surplus stayed.** Surplus connections were closed on the channel's tick, which stops without work, so a client kept 30 for a minute after a burst of refused replays. And a pool
beyond its limit replaced nothing, and closed only connections unused for 5 s, which may explain the mean of 17 on 64 machines. It now ticks until it is back at the limit, and closes after 500 ms unless it has just
exhausted its rate of replacements. A burst still exceeds the limit while it lasts: the alternative is a connect for each request.

## Thresholds in 0.4.0

- A client replaces at most five connections a second. It relays attempts if that rate is exhausted, or all were used in the last 500 ms. Other requests then exceed the limit.
- The relay is a node that has just acknowledged an append promptly, chosen again about every 30 s.
- A connection closes after a minute of the client's activity without it. After a minute without activity, a client keeps five.
- With over 8 handles, a client checks every 10 s, and resets them if under a quarter had an undecided attempt with a command.
