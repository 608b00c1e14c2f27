# A healthy activity failed beside hundreds of prepared children

**Found by** an independent model-run test of the connectors.

**Symptom.** The activities of 600 children returned together, with a round trip of 150 ms to Temporal. A TypeScript activity that wrote its first
record meanwhile failed with `IN_DOUBT`, 10 s after all of them had committed. Release 0.2.0 only delayed it.

**Cause.** `prepare` queried every attempt in the list from its `open`, however old, and `writeTimeoutMs` bounded the total.

**Fix.** Only queries that take 1 s or more and decide nothing count toward that total, in the Java writer too, which had the same limit.
After each second of queries, the TypeScript writer
resends its `open`, and skips the attempts that are no longer prepared. Its copy of the options had dropped a `getOutcome`
that was a class method. The first fix removed the copy, and a second independent test found that the resent `open` then used options that
the caller had changed, and failed with `WRITER_CONFLICT`. The writer now copies the options and binds `getOutcome`.

**Cost.** The time of a `prepare` can grow with the number of prepared attempts.

**Test.** `many-predecessors.test.js`, `ClientTimeoutTest`.
