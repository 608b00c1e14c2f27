# The operator could not see a superseded prepared attempt

An independent model-run test of the operator's tools followed the procedure for a stuck stream. It tells the operator to inspect an
attempt's records before a final commit, but `tail --provisional` printed only those of the retry.

**Cause.** The provisional view hides a superseded prepared attempt, as it must for readers, and no other HTTP request read one.

**Fix.** `GET /v1/attempts/records` exposes the query that the binary protocol already had. `tail --provisional --no-follow` lists the
stream's prepared attempts, and prints those that the view omitted.

The first version marked an attempt as printed at its first page. An independent model-run test broke the connection in the second, and
got 11 of 30 records with exit code 0. The command now counts the printed records.

**Test.** `AdminCommandsTest.tailPrintsAllPagesOfSupersededPreparedAttempt`.
