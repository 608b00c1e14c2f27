# A lowered name limit makes streams with longer names inaccessible

Open: a fix was tried and undone. Found by an independent model-run test of the operator's tools, from reading the code.

**Symptom.** After `--max-name-bytes` is lowered, a stream with a longer name cannot be read or deleted, and its prepared attempts cannot be decided.
Nothing is lost: a restart with the earlier limit restores access.

**Cause.** Every request is checked against the configured limit, before any stream state is known.

**The undone fix.** A shard's replicated limit never fell once it had had a stream. At its start, a node took the highest limit of its stored shards
for all requests, and applied the configured one to creates and opens. A second independent model-run test found these faults:

- After a crash, the earlier limit was only in the log, so the node still refused the longer names.
- A node whose shards had had no stream refused them after every restart. A new or rebuilt node refused them until its next start.
- The lowered limit no longer bounded producer ids, `Stream-Seq`, close reasons, or the name of a stream that an abort creates. 0.2.0 refuses those.

**Rejected: a fixed bound for requests that cannot create a stream.** The option has no maximum below 2^31, and it also sizes the HTTP request line,
the frame limit and the names that a connection retains. An abort can create a stream, so it would still be refused.
A read of an overlong name would get `STREAM_NOT_FOUND` instead of the documented `LIMIT_EXCEEDED`.

A complete fix needs the highest limit ever used in the cluster's metadata, connections that follow it at run time,
and a check by the shard's leader, which knows whether the stream and the attempt exist.

**Test.** `LoweredLimitTest.readsStreamAboveLoweredNameLimit` is expected to fail. It also checks that the lowered limit applies to an abort.
The other test of that class lowers the limits on records, requests, staged bytes and producers, and passes.
