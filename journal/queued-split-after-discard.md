# A queued split crashed a node that had discarded the log

An independent model-run test of the [separation of histories](diverged-histories.md) returned a restored node after a forced recovery
during a split. In the simulator it failed with "index 5 is outside the retained range [1, 0]". On real processes it only discarded intact replicas.

**Cause.** Recovery reset the log while the replayed split waited for a write to the store. The split then read its position from that log.

**Fix.** A split whose entry is no longer in the log stays queued until the snapshot replaces the state. This covers every reason for a discard.

**Open.** The node still copies intact replicas again. It [cannot prove](restored-node-awaits-removed-voters.md) that the later log continues its
own, and a copy of only the suffix could [merge two logs](restore-merges-two-logs.md).

**Test.** `FaultsAfterRestoreTest.restoredNodeReplaysASplitAfterAForcedRecovery`, in which the second copy is an expected failure.
