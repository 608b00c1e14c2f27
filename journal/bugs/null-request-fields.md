# A null field blocked a connection

**Found by** an independent model-run test of the Java client.

**Symptom.** After one plain append with a null content type, the client sent nothing more to that node for 30 s. Attempts on other
streams failed with `UNAVAILABLE`.

**Cause.** A request is encoded only when its connection flushes. The encoder's exception left the request first in the send queue,
also of each new connection.

**Fix.** `RequestFields` checks every field that the encoder dereferences before the request is queued. That request alone fails, with
`INVALID_REQUEST` and the field's name.

**Test.** `RequestFieldsTest`.
