# The operator could not see a superseded prepared attempt

An independent model-run test of the operator's tools followed the procedure for a stuck stream. It tells the operator to inspect an
attempt's records before a final commit, but `tail --provisional` printed only those of the retry.

**Cause.** The provisional view hides a superseded prepared attempt, as it must for readers, and no other HTTP request read one.

**Fix.** `GET /v1/attempts/records` exposes the query that the binary protocol already had. `tail --provisional --no-follow` lists the
stream's prepared attempts, and prints those that the view omitted.

**Test.** `AdminCommandsTest.tailPrintsAllPagesOfSupersededPreparedAttempt`.
