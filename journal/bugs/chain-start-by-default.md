# A stream that a restore had lost ended as `completed` for writers without a chain start

An independent model-run test found it on real processes.

**Symptom.** The DBOS adapter, and a client with its defaults, wrote the second step to a new stream, which ended without `data-lost`.

**Cause.** Only `chainStartedAtMs` tells a node that a workflow precedes the loss, and neither sent it.

**Fix.** The adapter and the manual's examples send it. **A writer that omits it remains affected.**

**Considered.** A node cannot tell such an `open` from that of a new workflow whose first task wrote nothing, so marking or refusing every later task would hit new workflows permanently. Taking `startedAtMs` as the chain's start misses this case, and would fail Java writers, which follow no continuation without the field. A client could remember the names that it has written, which is untried, and would not outlast its process.

**Tests.** `GenerationLossTest.lostStreamIsMarkedForAWriterWithoutAChainStart`, which is expected to fail.
