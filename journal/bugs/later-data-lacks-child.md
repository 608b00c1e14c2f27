# Keeping the later data leaves a split's child without a copy

Two independent model-run tests followed the manual's [procedure](../../docs/backup-and-upgrade.md#restore-a-backup)
on real processes, and ended with unready nodes. The simulator shows two causes. No fix was tried.

| Placement before the restore | Result | Seeds |
| --- | --- | --- |
| A child from after the backup is only on restored nodes, and its parent is also on a later one | The forced nodes replace their wide parent with the later, narrow one. The child reports `lacksSource`, and only the backup has its range | 3 of 120 random joins stayed unready; the one that was examined had this cause |
| A parent is back on only restored nodes, and its child is also on a later one | The forced parent repeats the split beside the [running child](lost-plans.md). Both real runs had a shard that had moved back | 10 of 60 with that move were unready after one round |

**Fix left to try.** A forced parent splits off the child's range locally before it discards its state.

**Test.** `FaultsAfterRestoreTest.forcedNodesServeAChildThatOnlyTheyHadBeforeTheRestore`, an expected failure.

**Fix.** A [rebuild](../rebuild.md) selects a source for each hash, so the restored parent supplies the child's range.
`RestoredVotersTest.rebuildServesAChildThatOnlyTheRestoredNodesHad` replaces that test.
