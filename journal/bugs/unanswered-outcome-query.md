# One unanswered query stopped the TypeScript resolver

An independent model-run test of the TypeScript client let one `getOutcome` call hang. `runResolver` then resolved no stream, and
reported nothing. `prepare` waited for its own `getOutcome` without a limit too.

**Cause.** A scan awaited all its queries, and no call into the application had a timeout.

**Fix.** A query fails after 10 s, though a later answer is still delivered. A scan skips the pending queries instead of awaiting them.
`prepare` rejects with `IN_DOUBT` once its calls have taken `writeTimeoutMs` in total. With a limit per call, a later model-run test waited 80 s.

**Test.** `resolver.test.js`.
