# One node's rejection failed all of a client's work

**Found by** an independent model-run test of the Java client.

**Symptom.** Another cluster had reused one seed address. During a pause of 2.5 s, the client's writer failed and its reader ended with
`UNAUTHENTICATED`, although the token was valid.

**Cause.** A node rejects a handshake before it names its cluster, and the client took any rejection as its own cluster's answer.

**Fix.** A rejecting node counts as unreachable. A shard's work fails once a majority of its replicas reject the client. Before the client
knows a cluster, three seeds or all reachable ones must.

**Cost.** With a wrong token and a silent seed, the error comes after that seed's timeout of about 4 s.

**Test.** `ChannelRejectionTest`.
