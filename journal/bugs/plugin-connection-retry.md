# The Java plugin cannot be reused after a failed connection to Temporal

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** After `newConnectedServiceStubs` fails, a retry with the same plugin throws "each WorkflowServiceStubs needs its own EpochStreamPlugin".

**Cause.** The SDK registers the stubs with the plugin before it connects, and does not shut them down after a failure. The plugin cannot tell them from stubs in use.

**Open.** No fix was tried. Without the check, a plugin on the stubs of two Temporal clusters would read outcomes from the wrong one. Build a new plugin for each retry.

**Test.** `ConnectionRetryTest`, an expected failure.
