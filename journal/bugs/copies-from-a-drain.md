# Copies from while two nodes were drained lost writes

**Symptom.** Two voters returned to archives or volume snapshots from a time when they held no replica. They copied the lagging third voter's log, and the shard
continued without acknowledged writes.

**Cause.** A loss ended once no group in the node's map lacked a recovery. The copy's map named no group, so that was true at once. A snapshot records no loss at all.

**Fix.** The loss of a copy now ends group by group: the node recovers the group, or its confirmed leader answers that the node is no member and that the
group has not split since the map. Empty and damaged disks keep the rule by the map. Their maps are not old copies, and each new node would otherwise contact every leader.

A membership entry also names the voters that joined as learners. Such a voter has had a log that names it, so a tombstone or no log proves an old disk, without any file.
Counting every voter without a log would stop a split's child whose voters skipped the split by a snapshot.

**Limit.** For the same reason a child does not inherit that list. Volume snapshots from before a move *and* a later split stay undetected old disks for the child. Archives do not.

**Test.** `DrainedCopyTest`. Before the fix, all five cases with two copies read the old tail.
