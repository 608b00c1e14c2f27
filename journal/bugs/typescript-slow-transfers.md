# Large requests and pages failed on slow links

A model's reading of the TypeScript client suggested it, and tests with a mock of `fetch` confirmed it: an upload or a page that needed
over 10 s was resent until `writeTimeoutMs`, and never succeeded.

**Cause.** One timer of at most 10 s covered the upload, the wait and the download.

**Fix.** A download's timer restarts with each chunk, and an upload's whenever the node answers a probe of `/healthz`.

The first fix only lengthened the timeout by the body's size. An independent model-run test then waited 43 s for a paused node, and still
failed at 50 KB/s.

**Test.** `request-timeouts.test.js`.
