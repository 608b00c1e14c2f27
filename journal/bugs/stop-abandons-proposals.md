# A graceful stop left plain appends without a result

A model found it by reading the code, and a simulation confirmed it.

**Symptom.** If no leadership transfer succeeded within 2 s, the requests in flight got 503. The same happened at once on a single node, and while another voter was down.

**Cause.** Each failed transfer resumed appending. The stop then ended the replicas, with entries that were not yet committed or applied.

**Fix.** After the handover's wait, each remaining leader stops appending, and resigns once it has applied its whole log. Later proposals are reported as not executed, so gateways resend them.

**Wrong guess.** Waiting for the commit is not enough: a leader that resigns abandons the proposals that it has not applied.

**Cost.** A stop can take up to 5 s longer.

**Test.** `FailoverTest.shutdownWithoutAHandoverAbandonsNoProposal`.
