# An interrupted salvage blocked every salvage after a relocation

Fixed. Found by an independent model-run test of the operator's tools.

**Symptom.** A salvage was killed as it created its quarantine entry. After a relocation and a start, the next salvage reported foreign files,
and advised emptying the data directory.

**Cause.** `node.json` was copied outside the step that is repeated after a crash, so the entry lacked the identity that names its stamp.

**Fix.** That step now writes the identity atomically, before it moves any file. This also covers a node that crashes while it quarantines its files.
An entry that an earlier release left without its identity still stops a salvage, whose error now names the entry and says to move it away.
It is not skipped, because it may hold the only copy of some records, and not trusted, because its files may be foreign.

**Regression.** A second independent model-run test found that the repeated step copied a `node.json` that was damaged after the crash
over the entry's valid one. The step now keeps a valid identity. If neither copy is valid, the entry stops a salvage after a relocation, as above.

**Tests.** `DataDirectoryTest` and `SalvageReportTest.namesQuarantineEntryWithUnknownStamp`.

A further independent test damaged `formatVersion` in an interrupted entry's copy, which stopped the start. That copy now counts as invalid
(`DataDirectoryTest.validIdentityReplacesACopyWithADamagedFormatVersion`).
