# A rebuild waits indefinitely for a shard whose best log has no usable state

Open. One of 400 new simulation seeds found it, after a disaster that damaged every node.

**Symptom.** All five replicas ran and stayed in recovery. `cluster rebuild` kept waiting for the shard to elect a leader.

**Cause.** The node with the best log had lost its store, and had compacted an entry that no peer held. It refused each peer's state as too old, and the peers could not fetch that entry.
No replica reported `lostNodeIds`, so the rebuild did not count the shard as failed.

**Left to try.** `Recovery.recordFailedSource` reports such a source only after a declared restore. It could always do so, if a source that is merely unreachable never counts.

**Test.** `RecoveryTest.bestLogWithoutAUsableStateWaitsForAnOperator` is an expected failure.
