# Tails behind a cut link

## Problem

With only the link between a reader's node and the leader cut, the node still reaches a majority, so it is not
[isolated](isolated-gateway.md). It kept sending keep-alive comments while its subscription waited for a 5 s timeout, and the reader had
no reason to leave. A fault run had observed 9 s of silence.

## Choice

A gateway now ends a tail whose leader has not answered for 2 s. It pings a connection with subscriptions after 0.5 s of silence, so an
idle stream is not mistaken for an outage. A follower has already waited 1 s when it gives up a subscription, so that second counts.

- A plain 2 s timeout would also end the tails of a leader that is slow but reachable, whose readers gain nothing by moving. Such a
  leader keeps its 5 s.
- On an isolated node all subscriptions time out together. Their tails are left to the gradual end, so the other nodes get no burst.
- Serving the tail through a third replica was not built. Page reads would need that route too, and a reconnect reaches the same node.

`CutLinkTest` cuts each direction and both, for a node with and without a replica. In each case every commit arrives, or the
subscription ends, within 2.6 s of simulated time.

## A relay's timeouts in 0.4.0

A relay waits up to 30 s for a leader that answers its pings. It reports `UNAVAILABLE` after 500 ms without one, and the client tries the next follower. For a request that cannot be resent,
relay and client wait for 3 s of silence, a closed connection or a deposed leader. Large requests extend these times at 160 KiB/s.
