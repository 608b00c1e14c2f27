# A node that its peers cannot connect to takes leaderships

**Found by** an independent model-run test of the operator's tools. Release 0.2.0 has the bug too.

**Symptom.** The node is ready, and the streams that it leads get 503 on the other nodes. Triggers are a new IP address for its host name,
a certificate without the advertised host, and a wrong `--host`.

**Cause.** A node's outgoing sessions suffice to lead, but gateways must connect to it.
The JVM cached its old IP address for 30 s.

**Fix.** Until a node has accepted a connection from a peer, it asks its peers to dial it, and requests no leadership. After 3 s it counts as unsuitable, like
a node with a full disk: it still campaigns, because it may have the only current log, and then hands over. `bin/epochstream` also limits the DNS cache to 1 s.

Not chosen: the node dials its own address, which fails behind NAT without hairpinning.

**Second fix.** The check ran once per start, so it missed an address that broke later. It now repeats when the node has had to dial a session, and after 63 s without an inbound connection.
A check every 10 s was tried first, and ended the idle periods of all nodes. If the sessions survive, a broken address is thus noticed only after up to 66 s.

**Test.** `UnreachableNodeTest`, and `nodeThatAcceptsNoConnectionHandsOverUntilItDoes` and `nodeWhoseAddressBreaksAfterItsStartHandsOver` in `FailoverTest`. No test in CI covers the DNS cache.
