# A lowered name limit made streams inaccessible

Fixed, except on a new node. Found by an independent model-run test of the operator's tools, from reading the code.

**Symptom.** After `--max-name-bytes` was lowered, a stream with a longer name could not be read or deleted, and its prepared attempts could not be decided.

**Cause.** Every request was checked against the configured limit, before any stream state was known.

**Fix.** The name limit in a shard's replicated settings no longer falls once the shard has had a stream. No command's result depends on that value,
so logged entries apply as before. At its start, a node takes the highest limit of its stored shards for all requests,
and applies the configured one to creates and opens. A limit that rose at run time was rejected, because a connection
retains only a truncated copy of an overlong name.

**Limits.** A node that had stored no such shard at its start, such as a new one, refuses the longer names until its next start.
A limit that an earlier release lowered is not recorded: raise it for one rolling restart.
An abort can still create an empty stream whose name is within the earlier limit.

**Test.** `LoweredLimitTest`, which also lowers the limits on records, requests, staged bytes and producers.
Its case for a rebuilt node is expected to fail.
