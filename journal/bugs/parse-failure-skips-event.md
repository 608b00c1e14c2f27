# A failure of `parseNumber` skipped records

An independent model-run test of the TypeScript client passed `parseNumber: BigInt`, which throws for a fraction. The read ended normally,
without that event's records.

**Cause.** The reader stored the event's id before parsing it, took the exception for a network failure, and resumed after the event.

**Fix.** A failure to parse an event ends the read with that error.

**Test.** `text.test.js`.
