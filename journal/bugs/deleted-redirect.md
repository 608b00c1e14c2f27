# Deleting all generations detached a cron workflow's later runs

An independent model-run test found it on real processes.

**Symptom.** After `deleteGenerations`, the names of later runs were unreadable, and a reset dropped the records that were committed since the delete.

**Cause.** The delete also removed the previous run's redirect. The resolver took its tombstone for the stream that the runs continue.

**Fix.** `deleteGenerations` keeps redirects. Deleting one by its own name still has this effect.

**Test.** `GenerationEndpointTest.deleteOfAllGenerationsKeepsARedirect`.
