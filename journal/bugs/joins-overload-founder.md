# A large cluster with TLS was never founded

A [run on separate machines](../thousand-machines.md) found it.

**Symptom.** 2,880 nodes started together, and after 4 minutes even the founder's neighbors got no answer from any of the three seeds. The founder's accept queue was full.

**Cause.** Every node retried within 2 s, and each request is a new connection. A handshake takes about 15 ms on such a machine, so the seeds spent all their time on connections that had timed out.

**Fix.** A joining node doubles its delay after each request that takes a second, up to 3 minutes, separately for the seeds and for its source. A refused connection is not slow, so it changes nothing.

**Rejected.** Longer timeouts would avoid the wasted handshakes, but the transport gives up after 3 s. Connections that stay open would need a third of the handshakes, and a change of the protocol.

**Cost.** A node whose seeds were silent can wait as long again after their return, for up to 3 minutes. An independent model-run test measured 77 s after a silence of 150 s, against 7 s in 0.4.0.

**Tests.** `LargeClusterTest.joinsDoNotOverloadTheFounder`, whose model has 1 of 3,000 nodes after 20 minutes without the fix, and all after 14 minutes with it.
