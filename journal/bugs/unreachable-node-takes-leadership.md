# A node that its peers cannot connect to takes leaderships

**Found by** an independent model-run test of the operator's tools. Release 0.2.0 has the bug too.

**Symptom.** The node is ready, and the streams that it leads get 503 on the other nodes. Triggers are a new IP address for its host name,
a certificate without the advertised host, and a wrong `--host`.

**Cause.** A node's outgoing sessions suffice to lead, but gateways must connect to it.
The JVM cached its old IP address for 30 s.

**Fix.** Partial. `bin/epochstream` limits the DNS cache to 1 s, which costs more lookups. The other triggers are open: stop the node, and correct it.
Not tried: grant a `LeadershipRequest` only after a `Ping` to the advertised address. The node could still win an election.

**Test.** `UnreachableNodeTest` is expected to fail. No test in CI covers the DNS cache.
