# With `separateChildStreams`, a child without a header was redirected to its root

An independent model-run test found it.

**Symptom.** The reader of such a child got the root's records.

**Cause.** The check for a waiting reader did not know the workers' option.

**Fix.** The resolver reads it from the reference that `getStreamName` has registered, and keeps it when it renews that.

**Test.** `TemporalOutcomeTest.childThatALookupHasNamedAsSeparateIsNotRedirectedToItsRoot`.
