# The child of a missed split needs a second `cluster recover`

Open. Found by an independent model-run test of the operator's tools. No fix was attempted. Release 0.2.0 has the bug too.

**Trigger.** A voter misses a split, the cluster stops, and another voter never returns. After one `cluster recover --accept-data-loss`
on each survivor, the child stays unavailable. A second round starts it, and no data is lost.

**Cause.** The command forces only the replicas that exist then. The lagging survivor creates the child later, when its forced parent
applies the split. `ReplicationService.startChildGroup` starts an unforced recovery, which waits for the dead voter.

**Fix left to try.** Force a child whose split lies within the log that its parent's forced recovery copied, or let the command repeat
its request until no further replica appears. The first misses a child that follows its parent's snapshot.
Neither may carry the operator's consent to data loss into a later outage.

**Test.** `MissedSplitTest`, expected to fail.
