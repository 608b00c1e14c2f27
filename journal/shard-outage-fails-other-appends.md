# An unavailable shard delayed or failed a TypeScript client's other appends

An independent model-run test of the clients killed two of six nodes. One append to an unavailable shard shared a batch with 28 others, which
took 21 to 24 s, or failed with a `writeTimeoutMs` of 10 s. The one append failed after 53 to 56 s instead of 30 s.

**Cause.** The client resent the whole batch until its request timeout exceeded the node's 5 s. An append that was then sent alone started a
second `writeTimeoutMs`.

**Fix.** After two timeouts, a batch's timeout is at least 6 s, so the node's response arrives. An append that it does not acknowledge is sent alone,
and inherits the batch's deadline, its count of copies and whether a copy may have taken effect. The 28 appends now take 9 s, and the other fails after 31 s.
A first fix split the batch at its first timeout. It took 2 s, but [failed appends on slow connections](slow-batch-becomes-many-requests.md).
No other TypeScript write has several streams. The Java client gets a separate response for each request.

**Cost.** A batch that reaches a silent node a third time waits 6 s instead of 2.3 s. With a `writeTimeoutMs` below about 3.5 s, the batch ends
before its third copy, and all of its appends still fail.

**Test.** `append-isolation.test.js`.
