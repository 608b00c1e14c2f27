# After a restore, a new token missed its generation

An independent model-run test found it on real processes.

**Symptom.** Once the continuation had become the alias, a token, event id or incarnation from after the restore got 410 by plain name.

**Cause.** A restore gives an unfinished generation a new visible incarnation, and the index has only storage incarnations.

**Fix.** On a shard that has had a data loss, a miss of the index lists the name's generations, on the leader.

**Rejected.** A second index row. Clusters that are already restored would lack it.

**Cost.** One listing for each such request.

**Tests.** `GenerationTest.incarnationFromARestoreSelectsItsGeneration`.
