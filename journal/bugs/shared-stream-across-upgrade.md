# A stream that two executions shared under 0.1.0 is attributed to one of them

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** Under release 0.1.0, a workflow id is reused with `TERMINATE_EXISTING`, and the second execution runs across the upgrade. `getStreamName` of the first execution then
returns a new name, although its record is in the shared stream (2 of 2 runs). If only a child of the second execution had written, its output splits over two streams (1 of 1).

**Likely cause.** Release 0.1.0 let both executions write to one stream. Its reference names only one, and later releases treat that one as the only owner.

**Fix.** The resolver [binds](../temporal-forks.md) a running execution to its id's open stream of that release.

**Test.** `UpgradeTest`.
