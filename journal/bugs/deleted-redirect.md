# Deleting all generations detached a cron workflow's later runs

An independent model-run test found it on real processes.

**Symptom.** After `deleteGenerations`, the names of later runs were unreadable, and a reset dropped the records that were committed since the delete.

**Cause.** The delete also removed the previous run's redirect. The resolver took its tombstone for the stream that the runs continue.

**First fix.** `deleteGenerations` keeps redirects. Deleting one by its own name still had this effect.

**Fix.** The tombstone always had the redirection, and opens followed it. A describe now reports it too, so the resolver and `getStreamName` follow it.
The tombstone is purged only after its target's. A target with another name may be on another shard, so that tombstone stays. Only the upgrade creates those.

**Rejected.** Refusing the delete would leave no way to remove a cron workflow's redirects. A delete without a tombstone would make the resolver decide again,
but an upgraded run's binding rests on its stream's reference, which later writers replace.

**Tests.** `ForkTest.cronRunsContinueOneStreamAfterARedirectIsDeleted`, `UpgradeTest.bindingOutlastsADeleteOfItsRedirect`, `ForkRetentionTest` and
`GenerationEndpointTest.deleteOfAllGenerationsKeepsARedirect`.
