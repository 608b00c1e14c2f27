# A paused run counted as closed

**Found by** an independent model-run test of the connectors, from reading.

**Symptom.** By the code, TypeScript's `getStreamName` looked up the owner of a paused child as that of a closed one. In both languages, a paused
reset run did not count as running after its chain's end. Neither was reproduced on real processes.

**Cause.** `isRunning` was true only for Temporal's status `RUNNING`.

**Fix.** It is also true for `PAUSED`.

**Tests.** `temporal-outcome-reader.test.js` and `LongRunChainTest.pausedRunHasNotClosed`, which inject the status.
