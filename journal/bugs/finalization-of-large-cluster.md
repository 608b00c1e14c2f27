# The finalization reported running nodes as down

An independent model-run test found it on real processes.

**Symptom.** With TLS and a sixteenth of a core for the answering node, all 72 members "did not answer".

**Cause.** `ControlClient.sendToAll` started all requests and their timeouts of 2 s together, and the node's own handshakes took longer. The command also gave up after 15 s, whatever the cluster's size.

**Fix.** `sendToAll` keeps 64 requests running, which replaces the rebuild's own batches. The finalization keeps 16 running and waits 10 s for each, because one late reply fails it. A longer timeout alone did not pass the original test, because the transport closes a connection whose handshake takes 3 s. `finalize` and `rebuild` wait 100 ms longer for each node.

**Cost.** The refusal for a silent member takes 10 s instead of 2. Both commands first read the status.

**Tests.** `LargeClusterTest`.
