# A stream that a restore had lost ended as `completed` for writers without a chain start

An independent model-run test found it on real processes.

**Symptom.** The DBOS adapter, and a client with its defaults, wrote the second step to a new stream, which ended without `data-lost`.

**Cause.** Only `chainStartedAtMs` tells a node that a workflow precedes the loss, and neither sent it.

**Fix.** The adapter and the manual's examples send it. Each client also remembers the first task of a run that it has opened, for 16,384 producers, and sends that task's start by default. A lower or equal task replaces the entry, and a redirect removes it, so that a reused name gets no false `data-lost`. **A writer that omits the field remains affected if another client wrote the lost tasks.**

**Considered.** A node cannot tell such an `open` from that of a new workflow whose first task wrote nothing, so marking or refusing every later task would hit new workflows permanently. Taking `startedAtMs` as the chain's start misses this case, and would fail Java writers, which follow no continuation without the field. A Java writer therefore follows no continuation by the default alone, and fails with `SUPERSEDED` as it does for a stream that the backup has.

**Tests.** `AttemptWriterTest`, `client.test.js`, `test_writer.py`, and `GenerationLossTest.lostStreamIsMarkedForAWriterWithoutAChainStart`, which is expected to fail.
