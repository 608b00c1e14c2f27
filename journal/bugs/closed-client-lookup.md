# Closing the Java client left futures pending

An independent model-run test found it on real processes.

**Symptom.** `locateStream`, and so `getStreamName`, never ended if the client closed while it waited for a resolver. A search for the same mistake found `abortAsync`.

**Cause.** Both wait for a timer, which the loop's shutdown drops. The close failed only the futures of blocking calls.

**Fix.** Both register their futures with the close.

**Tests.** `SecuredClusterTest.closeFailsALookupThatWaitsForAResolver`, `AttemptWriterTest.closeFailsAnAbortWhoseOpenIsUnanswered`.
