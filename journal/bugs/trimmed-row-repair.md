# A repair rejected the first row after a trim

An independent model-run test lost such records, although the node's complete log or the other sealed replica had them.

**Cause.** The source has trimmed the row's start too, and answers `SUFFIX`. The log repair, sealed replicas and the salvage accepted only `COMPLETE`.

**Fix.** `RowRepair.hasRetainedRecords` accepts a suffix whose missing records are below the requester's stored first offset.

**Limit.** Sealed replicas and the salvage still reject a suffix whose start is offloaded, or trimmed only at the source.

**Tests.** `NodeSupervisorTest.firstRowAfterATrimIsRepairedFromACompleteLog`, `SalvageTest.damagedSurvivorsRepairEachOthersTrimmedStreams`.
