# A replaced execution's stream ended with `unknown`

An independent model-run test found it.

**Symptom.** The last run that wrote had expired, and a new execution terminated its successor. The end reason was `unknown`, not `terminated`.

**Cause.** Neither the id's latest run nor the stream's reference led to the execution's retained runs.

**Fix.** In that case `StreamEnds` searches Temporal's listing for the workflow id. That takes one listing, and only if the id has been reused.

**Rejected.** Passing the listed run from the scan of ended workflows. The check for a waiting reader can close the stream before that scan.

**Related.** Between the creation of an empty generation and its close as `deleted`, that scan could close it as `completed`. Both now use one rule while a creation runs.

**Tests.** `TemporalOutcomeTest.absentGenerationEndsAfterItsFirstRunHasExpired`, which had required `unknown`, and `streamWhoseTombstoneIsGoneDoesNotEndAsAnEmptyAnswer`.
