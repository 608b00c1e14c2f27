# A resend reordered plain appends, or hid their effect

**Found by** independent model-run tests of the Java client and of the stream lifecycle over HTTP.

**Symptom.** 400 pipelined plain appends all succeeded, but were stored out of order. After a lost response, stored appends failed with
`STREAM_CLOSED` or `FENCED`, a delete got `STREAM_NOT_FOUND` for its own effect, and a create reported its own stream as an existing one.

**Cause.** The channel treated every command like an attempt's: sequenced by the leader, and answered alike when repeated. So it resent a
refused append behind later ones, and returned the refusal of a second copy as the result of the call. Gateways use the same channel.

**Fix.** A command waits for its predecessor's result unless the leader checks their order (`PendingRequest.mayFollow`). A node's own channels
still pipeline plain appends, whose callers are independent. After an unanswered copy, a refusal that does not rule out an effect becomes
`UNAVAILABLE`, and so does a create that finds its stream. A refused open, append or prepare keeps its code: it fails the attempt, whose
records never commit. An incarnation lookup cannot take effect, so it is always resent. The TypeScript client sends no plain appends, but
likewise reported a 401, a 403 or a deleted stream as the definite result of an unanswered write.

**Cost.** One client's plain appends without a producer take one round trip each per stream. A create, delete or closing series of appends
that a failover interrupts can now fail with `UNAVAILABLE`.

**Tests.** `ResendSafetyTest`, `resent-writes.test.js`. The simulation had one plain command outstanding at a time; `PipelinedAppendWorkload` now runs in a quarter of the seeds.
