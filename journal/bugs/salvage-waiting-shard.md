# A repeated salvage ignored the damaged state of a shard that never ran

Found by an independent model-run test on real processes. A regression of the
[limits on superseded logs](salvage-gap-before-later-term.md).

**Trigger.** All stores lose a record of a shard, and its logs have gaps. A salvage with `--peer-dir` fills some of them, and the shard waits
for a state. Writes to other shards delete the first log segment. A salvage with `--keep-damaged-shards` then ignores the damaged state, and the
shard stays unavailable.

**Cause.** The reset record that identifies a salvage's output was in the deleted segment. `SupersededLogs` took the entries from the peer for a
continuation.

**Fix.** Another history needs another leader. A later log without a conflict is no continuation if the replaced log has the same term at its
last index, and no leader can have reused that term. Nor is a log that ends where the [copy of a salvage's output](salvage-output-copy.md) ends.

**Cost.** None measured.

**Limits.** Without that copy, as after a salvage by 0.2.0, the state is still ignored if the replaced log has lost the hard state of that term, or all its entries through that index. A leader
that [reused the term](salvage-term-reuse.md) can leave the same logs, so a comparison with only the replaced log's last term could restore a
discarded history.

**Related.** `DirectorySalvage.addReplays` does not call `mayStartInDiscardedHistory`. A replay starts at index 0 or at a split in its parent's
usable entries, and must reach the end of a plan that passed that check. Reading the code gave no failing case, and none was run, so it is unchanged.

**Test.** `GroupSalvageTest.damagedStateStaysUsableIfOnlyOtherGroupsHaveContinued` and `damagedStateStaysUsableIfTheLastTermOfTheSalvageOutputStartsInAGap`.
