# A request that a proxy delays changes the next stream

**Found by** reasoning about delayed copies. It is open, and no fix is possible in a node.

**Symptom.** A proxy holds a `PUT`, `POST`, `DELETE` or trim without an incarnation while the name is deleted and reused. The request
then applies to the new stream.

**Why it remains.** Take two histories: the proxy forwards an old `DELETE` at some time, or a client sends a new one at that time. The node
receives the same bytes on the same connection in both, and the Durable Streams protocol requires it to execute the second. The
request carries no date or id. Refusing requests without `Stream-Incarnation` on reused names would refuse every standard client, and
a waiting period only bounds the delay that is tolerated. The project's clients send the incarnation.

**Test.** `DelayedProxyRequestTest`, as an expected failure.
