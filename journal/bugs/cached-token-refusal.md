# A second 401 was final even for a cached token

A model's reading of the TypeScript client suggested it, and a test confirmed it. A request that paused between two tries failed
without calling the token function, if another request had cached a token that expired meanwhile.

**Cause.** The client assumed that the token after a 401 is new. **Fix.** A 401 for a cached token is never final.

**Test.** `request-timeouts.test.js`.
