# A lingering close stopped reading

**Found by** an independent model-run review of the [close after an unknown result](abandoned-command-order.md). A unit test confirmed it.

**Symptom.** With a part of a request above 16 KiB pipelined behind the 503, the connection's reads stayed disabled. A close with unread input resets the connection,
so the client could lose the response.

**Cause.** `HttpConnection.updateReading` ran after `LingeringClose` had enabled the reads, and disabled them because that request had no reservation.

**Fix.** Reads stay enabled once the lingering close has started. It discards the input, so this costs no memory.

**Test.** `HttpConnectionTest.largeRequestBehindAnAbandonedAppendIsDrained`.
