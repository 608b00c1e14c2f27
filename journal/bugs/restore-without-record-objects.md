# A once restored cluster could be restored without its record objects

An independent model-run test found it on real processes.

**Symptom.** `cluster init --from` exited with 0, and reads of offloaded records then got 503 permanently.

**Cause.** A missing object was only a warning whenever the manifest named a previous prefix, which it does for the rest of the cluster's life.

**Fix.** The plan lists those prefixes, with the search that the nodes use.

**Tests.** `TieringTest.restoreChecksThePreviousPrefixesForRecordObjects`.
