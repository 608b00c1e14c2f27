# Under overload, an open or an abort overtook a commit

**Found by** an independent model-run test of the [filtered resends](parallel-opens-resend-records.md), on real processes.

**Symptom.** A client pipelined a task up to its commit, and the leader refused its open as `OVERLOADED`. The commit got `OUTCOME_CONFLICT` if the client
then opened task 2 (concurrent with 1) and task 3 (concurrent with 2 only), or aborted the attempt. Release 0.2.0 has only the second case.

**Cause.** `OpenDependencyFilter` compared an open only with its producer's previous one. An abort needs no open, so it succeeded behind the refused or omitted commit.

**Fix.** The filter compares an open with all unfinished opens of its producer. It omits an abort behind its attempt's omitted commit, or behind the unfinished open of
a lower attempt of its task. `RequestPipeline` never sends an abort before the result of its attempt's earlier commit.

**Cost.** An abort behind its attempt's commit, and the commands behind that abort, wait one more round trip.

**Limits.** An abort without an earlier commit still cancels its attempt's refused open. [Commands of different attempts](overtaken-open.md) that are in flight together can still overtake a refused open.

**Test.** `ResendOrderPropertiesTest` compares the accepted commits and aborts of 2,000 seeded sequences with those of call order. With only the filter fixed, it still failed.
