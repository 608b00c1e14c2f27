# A snapshot that waited for space blocked its source's compaction

**Found by** an independent model-run test of the [reservation of whole backlogs](shared-catch-up-quota.md), which caused it.

**Symptom.** One node had 80 MiB free, and needed snapshots that did not fit. The others had 600 MiB, and still refused appends 100 s after a delete of 640 MB.

**Cause.** The receiver waited 30 s for space with the snapshot open, failed, and opened the next at once. A snapshot pins all segments of its source.
A receiver that died after [doubling its timeout](slow-snapshot-pages.md) could also leave a pin for 16 minutes.

**Fix.** The receiver sends `CloseSnapshot` once it has waited as long as it had downloaded, but at least 2 s and at most 15 s. It then waits up to 30 s
without a pin. The periodic retry remains, because deletes can shrink the snapshot. The source also closes a snapshot when its receiver cancels,
probes again, or has been unreachable for 30 s. In one run on three real processes, appends resumed after 10 s.

**Cost.** A download starts again after a shorter wait for space than before.

**Limits.** Above 256 MiB, a snapshot that does not fit still starts at each retry, and pins its source while it downloads.

**Test.** `LogSpaceTest.snapshotThatWaitsForSpaceIsNotPinned` and `RaftRuleTest.closesTheSnapshotOfAFailedReceiver`.
