# Replicas disagreed about a name's deleted stream after an upgrade

An independent model-run test of upgrades stopped one node of 0.2.0 with SIGTERM and two with SIGKILL. Afterwards, their rows of a reused name differed.
In a unit test, the answers to `Query.DescribeDeleted` (`/v1/streams/deleted`) and `Query.DescribeAwaited` then depend on whether the leader had replayed its log.

**Cause.** A replayed delete kept the stream's reference, and a replayed create kept the deleted incarnation. The rows of 0.2.0 have neither.

**Fix.** An entry of an earlier release leaves both values empty.

The reference and `Query.DescribeDeleted` were [later removed](tombstone-owner.md).

**Test.** `LegacyEntryTest.replayedCreateKeepsNoDeletedIncarnation`.
