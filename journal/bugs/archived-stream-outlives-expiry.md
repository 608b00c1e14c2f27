# An archived stream expired up to 45 minutes late

An independent model-run test found it on real processes.

**Symptom.** 80 s after their expiry, archived streams were still listed, and the feed had no delete.

**Cause.** The deadline index has no archived names, and a sweep recalled only those whose deadline had passed.

**Fix.** A sweep recalls the names whose deadline is within two sweep intervals, and archives none of those. They then expire like any other. Their rows are local for up to 90 minutes longer. While the object store is unreachable, an archived name still cannot expire.

**Rejected.** Starting the next sweep at the earliest deadline makes a shard with many TTLs sweep continuously.

**Tests.** `TieringTest.archivedStreamExpiresBetweenTwoSweeps` and `ExpiryPathsTest`.
