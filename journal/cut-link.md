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
