# Expiry by order

## Problem

A leader expired a stream at its deadline, so it had to guess whether a request that restarts the TTL was waiting anywhere. The guess grew to
a grace period that all nodes exchanged, probes on every I/O loop and between peers, and standby subscriptions with a compact fallback: ten classes.
It still lost a read whose node paused in the last 0.4 s of a TTL, lost a tailed stream when the standby memory was full, and made all TTLs over 5 s
late after one node's pause.

## Choice

Nobody can tell that a stream has expired until a request asks, so the leader waits for one. [Clocks](../docs/clocks.md#ttls) has the rules. A request
carries its issue time, a tail holds a logged lease, and a stream that nobody asks about is deleted 60 s late. No replica outside the stream's shard takes part,
and `replication/` no longer knows of TTLs. Entries of earlier releases apply as before, because the leader only chooses when to log a maintenance.

| Question | Options | Choice |
| --- | --- | --- |
| How does a request carry its time? | An age, which each node adds to; a time on the receiver's clock | The time. An age omits the network, so a read behind a partition would expire its own stream. The client needs a bound on that clock for [deadlines](request-order.md) anyway |
| When did HTTP input arrive? | The start of the poll; the last timer after which the loop has polled | The timer, every 250 ms. An idle loop's poll can have started minutes ago, and Netty exposes no kernel timestamps |
| Who renews a lease? | The reader; its node | The node. A reader behind a backlog may not know that the stream has a TTL, and one behind an upload cannot send |
| What if that node fails behind a backlog? | Standby subscriptions; renewals through the other replicas | Renewals, only while a connection's `CLOCK` is over 3.5 s old. They take no memory on a node |
| How many leases? | One per reader; a count; 16 and a shared one | 16. A count cannot drop a dead reader's share, and a row must be bounded |

## What it costs

- A reader that fails keeps its stream for up to 10 s, where it was 5 s. Seven tests of that bound now wait 5 to 10 s longer.
- A request by another client expires a stream under a read that is delayed, where the grace period covered some of those. A tail has its lease for that.
- A stream that nobody asks about stays for a minute, also in listings.
- The timer is not visible in idle CPU: 2.1% of a core per node before and after, in one run of a minute.
- A tail of a stream with a TTL of 2 s logs 8 entries in 20 s instead of 20, and one more at its end.

## Wrong guesses

- A `CLOCK` message with its own flush added 5 frames to 10 appends. It now joins a frame that is sent anyway.
- A subscription without a lease counted as a request at first. The one with which a node follows a stream for its reader would then have expired it after an outage.

## Tests

`TtlRenewalTest` and `TtlOverloadTest` keep their pauses, stalls and backlogs. In the simulation, `ReaderExpiryWorkload` checks that tails and timely reads find
their streams, and `ExpiryWorkload` that leases hold through failovers. A planted bug for each, no age and no lease, is found.
