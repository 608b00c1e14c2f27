# Three requests left a name in a wrong state

An independent model-run test found it on real processes.

**Symptom.** An earlier execution replaced an empty plain stream, and the name was then absent. A message whose id ends in `~side` was missing from the conversation. Each fork of a name with a TTL left a stream that never expired.

**Cause.** The adoption did not check that the generation wins the alias. The suffix alone marks a side generation. A placeholder got no preset.

**Fix.** Only the new alias adopts, such a message gets `INVALID_REQUEST`, and a placeholder inherits the name's expiry.

**Tests.** `GenerationTest.earlierExecutionDoesNotReplaceAnEmptyPlainStream`, `RequestValidatorTest` and `ForkRetentionTest.sideGenerationsStayAndExpireWithTheLastFork`.
