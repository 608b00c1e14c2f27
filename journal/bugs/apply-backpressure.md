# A replica applied entries faster than its store wrote them

An independent model-run test of the core killed a node with a heap of 512 MiB and a disk of 125 MB/s. The replay of 382 MiB ended in `OutOfMemoryError` at each
start. A running follower whose `store/` wrote 5 MB/s exited after 13 s.

**Cause.** Only a leader's admission bounded unwritten changes. On any other replica, the open batch grew while the sealed one was written.

**Fix.** While the node's unwritten changes exceed the budget and a batch is being written, a replica that does not lead reports a full backlog,
and its group leaves further entries in the log. A leader is exempt, so that outcomes do not wait for the batches of other shards.
Any replica also stops at an open batch of 1 GiB, because a segment's offsets have 31 bits. No test covers that size.

**Cost.** A replay runs at the store's speed. A follower whose store stays too slow falls behind, and its log grows until its disk counts as full.

**Test.** `UnwrittenChangesTest.followerAcceptsNoEntriesWhileUnwrittenChangesFillTheBudget`.
