# A DBOS workflow past its recovery limit got no end marker

An independent model-run test of the DBOS adapter killed a worker until the workflow exceeded `maxRecoveryAttempts`.

**Cause.** The adapter did not know that status. **Fix.** It ends the stream as `failed`. DBOS clears the workflow's owner with that
status, so no checkpoint can follow.

**Test.** `dbos.test.js`.
