# A queued split crashed a node that had discarded the log

An independent model-run test of the [separation of histories](diverged-histories.md) returned a restored node after a forced recovery
during a split. In the simulator it failed with "index 5 is outside the retained range [1, 0]". On real processes it only discarded intact replicas.

**Cause.** Recovery reset the log while the replayed split waited for a write to the store. The split then read its position from that log.

**Fix.** A split whose entry is no longer in the log stays queued until the snapshot replaces the state. This covers every reason for a discard.

A [restore id](restored-node-awaits-removed-voters.md) later removed the needless discard in this case.

**Test.** `FaultsAfterRestoreTest.restoredNodeReplaysASplitAfterAForcedRecovery`.
