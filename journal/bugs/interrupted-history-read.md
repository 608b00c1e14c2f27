# The read of one long history restarted after each timeout

**Found by** a model-run review of the code. A test with injected timeouts and a real Temporal server reproduced it.

**Symptom.** A resolver's call never finished if it needed a forward read of one history that took over [30 s](blocked-outcome-source.md).
Such calls precede the end marker of a reset run, and that of an execution without output after a delete.

**Cause.** `HistoryReader.getRunInfo` reads a reset run up to its reset point, and `findEndWithoutOutput` reads each run to its end. Neither kept its page token after an interrupt.

**Fix.** Both resume at the page that failed. After three failures of one page they restart, because a failover can invalidate its token.
The TypeScript plugin does not interrupt its reads.

**Cost.** Each reader keeps up to 256 more interrupted searches, for 10 minutes.

**Limits.** By the code, two reads still restart: the search for output in a descendant that is running, and the search for a child's stamp of release 0.2.0 after a reset.

**Test.** `InterruptedHistoryReadTest`.

**Fixed since** by [computed streams](../thin-java-plugin.md). The two searches were deleted. `HistoryReadTest` replaces the test above, for the seed's read.
