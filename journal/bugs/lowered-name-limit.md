# A lowered name limit made streams with longer names inaccessible

Found by an independent model-run test of the operator's tools, from reading the code.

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

**Fix.** A node records its limit in the cluster map before it listens, and the highest value wins. So a crash keeps it, and a new node gets it with
its join. Connections admit names up to that value. Only if the configured limit is lower, the leader checks what a command would add, because it knows whether
the stream and the producer exist. Connections need not follow the value at run time: it rises only with a raised option, which every node gets by a restart.

**Cost.** A mistakenly high value loosens the bounds on request lines and frames for good. After a lowering, a read of an absent name between the two limits gets `STREAM_NOT_FOUND`.

**Test.** `LoweredLimitTest`.
