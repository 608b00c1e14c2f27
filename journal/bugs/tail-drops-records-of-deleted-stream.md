# `tail` dropped the received records of a deleted stream

Fixed. Found by an independent model-run test of the operator's tools. Release 0.2.0 has the bug too.

**Symptom.** A stream was written, closed and deleted before `tail` handled its first event. It printed `STREAM_NOT_FOUND` and no record.

**Cause.** A JSON string and a text record look alike in an event, so the command asked for the content type by name.
After a reuse of the name, it would have got the next stream's type.

**Fix.** With `contentType=true`, `/v1/events` sends the type of the incarnation that it reads before the first records.
It is opt-in, so the events of other readers are unchanged.

**Limit.** The command still describes the stream if its node is of an earlier release, and before it prints hidden prepared attempts as its first records.

**Test.** `AdminCommandsTest.tailPrintsReceivedRecordsOfDeletedStream`.
