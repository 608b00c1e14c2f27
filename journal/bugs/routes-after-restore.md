# A Java client that outlived a restore lost half of the streams

An independent model-run test of the operator's tools restored a backup from before a split. An open client's requests for the child's
range then failed until the client was recreated.

**Cause.** The cluster id was unchanged, the client ignored routes with lower versions, and nothing removed a cached shard.

**Fix.** Once work has waited 2 s without a usable leader, the next route that covers its hash replaces whatever overlaps it. A route is
only a hint, so one from a lagging node costs another lookup.

That alone left 4 of 24 streams unreachable: the restored leader had announced its lower term while the former one still seemed usable.
The client now keeps such a claim, and follows it after the same wait.

**Test.** `RouteRollbackTest`.
