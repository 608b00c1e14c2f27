# A DBOS step could not run for over an hour

An independent model-run test of the DBOS adapter ran a step past `--attempt-timeout-ms`. Each attempt got `FENCED`.

**Cause.** The adapter passed no `timeoutMs`. **Fix.** It passes ten years, as the TypeScript plugin for Temporal does.

**Cost.** A dead worker's attempt stays open until the workflow is recovered or ends.

**Test.** `dbos.test.js`.
