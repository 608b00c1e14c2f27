# The voters of a lost move replaced the forced history

A model-run reproduction of the [lost removal](lost-removal.md) also restarted the two nodes to which the shards had moved. On real
processes, some streams then lacked a record that was acknowledged after the forced recovery, and had a lost record in its place.

**Cause.** The returning voters are a majority of their own membership. They adopted the forced term from the member that both histories
share, and their higher generation then superseded the forced log. The forced leader raised its generation only after it had heard of
theirs. Its followers could also ask the other leader to confirm their removal, and stopped at its answer.

**Fix.**

- A forced replica that leads raises the generation to the forced increments in its term, so to at least 65,536.
- A replica does not take itself for restored if a forced recovery superseded it. It copies the forced log.
- A replica does not ask to be removed because of a descriptor that its forced recovery supersedes.

The generation is not raised while the map has a lost child in the shard's range. [lost-plans](lost-plans.md) says why.

**Cost.** One membership entry per forced shard.

**Second fix.** A replica remembered only in memory that it was forced. Now any first leader [records the recovery](diverged-histories.md), which
stops the move's voters. If its map already has the move, it raises the generation. `forcedReplicaThatRestartsBeforeLeadingSupersedesALostMove` tests both.

**Test.** `LostMembershipTest.returningMajorityOfALostMoveDiscardsItsReplicas`. The case passes on real processes too.
