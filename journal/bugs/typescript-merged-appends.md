# The TypeScript writer merged appends past the request limit

An independent model-run test of the [Java fix](merged-append-limit.md) found the same mistake here: with a lower `--max-request-bytes`,
valid appends failed their attempt.

**Cause.** The writer merges up to 512 KiB, and took 413 as final. **Fix.** It halves a refused request until one record is left, which
also covers a proxy's limit.

**Test.** `request-timeouts.test.js`.
