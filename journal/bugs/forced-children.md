# Streams timed out after `cluster recover` beside a dead voter

An independent model-run test restored the founders, killed one, and started a later node. After one `cluster recover --accept-data-loss`
on each node, 4 of 24 streams still timed out. The command had printed that the replicas start without the dead node's data, but they
discarded their own writes.

**Cause.** The replica of a later child starts only once its restored parent has given up the range, which is after the command. It then
waited for the dead voter.

**Fix.** The command also covers the children that the map assigns to the node in a forced replica's range. It lists the replicas that may
discard their writes, with `mayHoldLastCopy`.

**Cost.** None. If the node restarts before the child does, the command must be repeated.

**Test.** `RestoredVotersTest.oneForcedRecoveryStartsTheChildrenOfARestoredShard`. On real processes, 24 of 24 streams answer.
