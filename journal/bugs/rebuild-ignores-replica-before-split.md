# A rebuild ignored a replica from before a split

An independent model-run test stopped a node, let the shards split, and deleted the oldest record file of the only current node. After the rebuild, 76 of 96
ended streams were unreadable, although the returned node had most of them. The fix in [rebuild-prefers-earlier-state](rebuild-prefers-earlier-state.md) caused it, and no release has it.

**Cause.** A salvage asked for each lost row under the child's id, which the old replica did not know. The comparison of a damaged state with an earlier one followed rebuilds, but not splits.

**Fix.** The replica of a parent answers for its children, unless a rebuild lies between them, and a salvage also asks that replica's node. The comparison follows splits, because a child continues its parent's indexes.

**Cost.** A child's terms start anew, so the parent's history cannot be compared with the child's. The parent answers unless it has diverged from its own group or is beyond the child's index.

**Test.** `SalvageTest.childGetsItsLostRecordsFromAReplicaFromBeforeItsSplit` and `BackupSelectorTest`.
