# A salvage reported a moved shard like a lost one

Fixed. Found by an independent model-run test of the operator's tools.

**Symptom.** For a shard that had moved off an undamaged node, the report said "needs the state at index N from a peer or from a split".

**Cause.** The report did not distinguish a replica's tombstone from a missing state.

**Fix.** It reports the move. If a log has gaps, `cluster.map` must confirm it. The salvage's output files are unchanged.

**Test.** `SalvageReportTest.reportsNoLossForMovedShards`.
