# A request that a proxy delays changes the next stream

**Found by** reasoning about delayed copies. No fix is possible in a node.

**Symptom.** A proxy holds a `PUT`, `POST`, `DELETE` or trim without an incarnation while the name is deleted and reused. The request
then applies to the new stream.

**Why no system avoids it.** In both histories, a client creates a stream, deletes it with a request that succeeds, and creates the name again. A `DELETE` without an incarnation then arrives.

| | History A | History B |
| --- | --- | --- |
| That request was sent | Before the successful one, and a proxy held it until its client gave up | Just now |
| The second stream must | stay | be deleted, by the Durable Streams protocol |

The node receives the same bytes at the same time on the same pooled connection, because the request has no date or id. Refusing such requests on reused names fails B, which
every standard client uses. A waiting period only selects which delays are tolerated. [Deadlines](../request-order.md) start at the first node, and so do not cover the path to it.

**Witness.** `Stream-Incarnation` makes the two requests differ, and the project's clients always send it. A node also drops a request whose connection has closed, which covers a
proxy that passes the client's disconnect on. A `PUT` has [its own precondition](delayed-put-recreates-stream.md).

**Test.** `DelayedProxyRequestTest`, as an expected failure.

**Check.** An independent model-run review tried two more designs. A proxy could stamp each request with its arrival time, which covers only that proxy and rests on its clock. A redirect to a
URL with the incarnation would bind a request to a client that still waits, but a proxy that follows redirects defeats it, and many clients do not repeat a body. The limit holds, and is in the [fault model](../../docs/guarantees.md#other-limits).
