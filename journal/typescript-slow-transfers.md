# Large requests and pages failed on slow links

A model's reading of the TypeScript client suggested it, and tests with a mock of `fetch` confirmed it: an upload or a page that needed
over 10 s was resent until `writeTimeoutMs`, and never succeeded.

**Cause.** One timer of at most 10 s covered the upload, the wait and the download.

**Fix.** The upload's allowance is added after that limit, and grows with each resend. A download's timer restarts with each chunk.

**Test.** `request-timeouts.test.js`.
