# A restore forgot the name limit from before it was lowered

An independent model-run test found it on real processes.

**Symptom.** After `cluster init --from` with the same options, streams with longer names got `LIMIT_EXCEEDED`.

**Cause.** The [highest limit](lowered-name-limit.md) is in the cluster map, which the backup lacks.

**Fix.** A node whose limit is lower writes the highest one to `ID/limits/`, and the restore puts it into the first map. Earlier releases ignore that directory,
whereas they refuse a manifest with an unknown field.

**Cost.** `backup verify` cannot tell that this object is missing. Each start of a node writes it again.

**Test.** `LoweredLimitTest.clusterRestoredWithALoweredNameLimitServesTheLongerNames`.
