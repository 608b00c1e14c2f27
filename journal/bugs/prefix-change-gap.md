# Neither prefix restored a time within a rolling change of the prefix

An independent model-run test found it on real processes.

**Symptom.** The old prefix lacked a third of the commits, and the new one had no base for some shards. A rebuild through a restarted node ignored the old prefix, and made shards empty that it had.

**Cause.** Each leader uploads only to its own node's prefix, and each reader searched one.

**Fix.** `ChainSelector` takes each range's latest chain among the prefixes of the same cluster, and prefers the current one. A restore finds them in the newest base's manifest, and a rebuild in `--previous-object-store`. Each source already had its own URL, so no format changes.

**Rejected.** One merged view of both prefixes. It would have used the old prefix's overlapping log objects, and so its damage, which is one reason to change the prefix. The old prefix cannot name the new one, so its restore only warns.

**Tests.** `ContinuousBackupTest.restoreDuringAChangeOfThePrefixUsesBothPrefixes` and `rebuildDuringAChangeOfThePrefixUsesThePreviousOne`.
