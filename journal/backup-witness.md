# The backup as a witness

## Problem

Two losses are invisible to the replicas, but may show in the object store: a majority that runs on after a rebuild has replaced it, and a majority that returns to old disks.
An [earlier witness](log-witness.md) was withdrawn for its false detections, so a rule must be exact.

## A replaced majority stops

The controller's leader already names each rebuilt shard in the heads of those that it replaces. A replica now seals itself if its head has a successor with its start hash.

That is `ClusterMap.isReplaced` on the same committed record, which reaches the node through the store instead of a peer. So the rule adds no state to the rebuild: it seals exactly the replicas that the first contact would seal.
The start hash is needed because a head without a base gets every successor above its start, which a running child of a split can have.

A leader reads its head before each upload, so the writes that are acknowledged in vain end about 5 s after the first one. Its own write can replace the named head, so the collector repeats its pass every 4 to 8 s until the name stays.

**Test.** `ContinuousBackupTest.majorityThatARebuildHasReplacedStopsWithoutAContact`.

## Not built: old disks

A head with a committed position that the leader's log lacks proves a loss, if the leader confirms its term after the read. But the leader has served by then.

| Option | Objection |
| --- | --- |
| Read the head before serving | Every start would wait for the store, or skip the check in an outage |
| Seal the shard afterwards | The replicas and the backup then each have acknowledged writes that the other lacks, and a rebuild keeps one history |

The uploader still logs the contradiction, and keeps the two histories apart.

## Not fixable here

| Case | Reason |
| --- | --- |
| A directory copy from before the retention names deleted record objects | Keeping them would break the erasure deadline, and the cluster does not know the operator's copies |
| An outage refuses a new generation of an archived name | Only the store has the name's fences, its generations and its conversation's tail. A write without them could revive an ended generation |
| A shard without a quorum keeps deleted records in the backup | A base's time claims that it has all earlier commits, which a minority cannot know |
