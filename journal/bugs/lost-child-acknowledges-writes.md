# A returning child of a lost split serves requests before it is replaced

An independent model-run test returned later nodes to a forced cluster under load. For a few seconds a forced node answered with the lost
history, and acknowledged appends to it. Four runs lost 4 to 193 acknowledged appends.

**Cause.** From the logs: the children of the lost splits recover among themselves and lead in their old terms, and requests at a forced
node reach them. New splits then reuse their ids, and snapshots replace them. The routing was not traced.

**Fix.** The maps of [diverged histories](diverged-histories.md) are not merged, and the returning nodes stop.

**Test.** `LostMembershipTest.childOfALostSplitServesNoRequestAtAForcedNode`. On real processes under load, no append was lost.

**Later fix.** A [rebuild](../rebuild.md) leaves a running child its range, and replaces any other. `ClusterRebuildTest` has the scenarios.

**Check.** An independent model-run review examined what remains: a majority that was declared lost, but runs and reaches no other node. A lease from a majority of all nodes,
which a rebuild waits out, would stop it. But a shard with a connected majority would then stop with the rest of the cluster, and `--without-majority` would remain open.
So it is a limit, and is in the [fault model](../../docs/guarantees.md#other-limits). `ClusterRebuildTest.majorityThatRanBehindAPartitionStopsAtTheFirstContact` checks the stop. It sends no write between the rebuild and that contact.
