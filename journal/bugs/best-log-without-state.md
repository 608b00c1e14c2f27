# A rebuild waits indefinitely for a shard whose best log has no usable state

One of 400 new simulation seeds found it, after a disaster that damaged every node.

**Symptom.** All five replicas ran and stayed in recovery. `cluster rebuild` kept waiting for the shard to elect a leader.

**Cause.** The node with the best log had lost its store, and had compacted an entry that no peer held. It refused each peer's state as too old, and the peers could not fetch that entry.
No replica reported `lostNodeIds`, so the rebuild did not count the shard as failed.

**Fix.** A replica reports the source once it has refused both its entries and a snapshot for 10 s, while all members answer. Before, that needed a declared restore,
and any failed transfer counted. An unreachable source never counts.

**Test.** `RecoveryTest.bestLogWithoutAUsableStateWaitsForAnOperator`.
