# An unavailable shard delayed or failed a TypeScript client's other appends

An independent model-run test of the clients killed two of six nodes. One append to an unavailable shard shared a batch with 28 others, which
took 21 to 24 s, or failed with a `writeTimeoutMs` of 10 s. The one append failed after 53 to 56 s instead of 30 s.

**Cause.** The client resent the whole batch until its request timeout exceeded the node's 5 s. An append that was then sent alone started a
second `writeTimeoutMs`.

**Fix.** A batch that fails after 1 s or more is not resent. Each append is sent alone, and inherits the batch's deadline, its count of copies
and whether a copy may have taken effect. The 28 appends now take 2 s, and the other fails after 31 s.
No other TypeScript write has several streams. The Java client gets a separate response for each request.

**Cost.** A silent or slow node causes one request for each append of the batch. After an immediate failure, such as a refused connection, the
batch is still resent whole.

**Test.** `append-isolation.test.js`.
