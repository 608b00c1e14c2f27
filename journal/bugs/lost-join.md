# Two nodes shared an id after a forced recovery

An independent model-run test of the recovery procedures forced two nodes that were restored from before a join. A replacement joined,
and the lost node returned. Both had id 4, and neither stayed ready.

**Cause.** The planner continued the ids from the recovered map, and a peer link is accepted by id.

**Fix.** Each forced increment of the controller's term starts a block of 10,000 node ids. The lost node keeps its id, and is a member
again once its record returns.

If the lost node's address joins again, it now has two ids. Joins select the higher one, and `cluster relocate` accepts such a map. The
controller pings both, and removes the others once one answers. Waiting for the lower id to be down missed one that nothing reported, and the node may have stored either. A delayed join that reaches the replaced controller has the same effect
(`ClusterRebuildTest.rebuiltControllerKeepsALostJoinAndOverridesALostDrain`).

**Cost.** After a forced recovery, a new node has an id such as 20001, and each map's array of nodes has that length. Such nodes attach to
a few ancestors in the relay tree.

**Not covered.** Two recoveries from one backup use the same block. A restore of all voters forces nothing, so its later nodes must
still be [emptied](../../docs/backup-and-upgrade.md#restore-a-backup).

**Test.** `LostMembershipTest` and `PlannerTest.eachForcedRecoveryStartsABlockOfNodeIds`. On real processes, the two nodes had ids 4 and
4 before the fix, and 4 and 20001 after it.
