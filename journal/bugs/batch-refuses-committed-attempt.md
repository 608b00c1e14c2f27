# A batch reported a committed attempt as refused

An independent model-run test of the core sent HTTP batches that held each attempt's `open`, `append`, `prepare` and `commit`, and killed
leaders. The first three got `FENCED` although the records were committed. After eight later outcomes, the `commit` got `ALREADY_RESOLVED` too.
A caller that repeats such work stores it twice. 0.2.0 has it.

**Cause.** The gateway's client resends unanswered commands, and the attempt's own commit fences them, or has closed the stream.
`RequestQueue` assumed that a refused `open`, `append` or `prepare` fails its attempt. That holds only if the caller has not sent the commit yet.

**Fix.** Such a refusal is reported as `UNAVAILABLE` if the command has an unanswered copy and its attempt's commit is in the queue.
A caller that awaits `prepare` before its commit, as the Java and TypeScript writers do, still gets `FENCED`.

**Cost.** The resent writes of an attempt that a retry has fenced also get `UNAVAILABLE` if its commit is pipelined. The commit still gets
`OUTCOME_CONFLICT`. `ResendSafetyTest.refusalThatDescribesTheAttemptStaysDefinite` expected `FENCED` there, but the client cannot tell the two cases
apart when the refusal arrives. Holding it until the commit's response was not tried: `ALREADY_RESOLVED` leaves the result unknown anyway, and the
commit may itself be waiting for the held request to finish.

**Test.** `ResendSafetyTest.resentWritesOfACommittedAttemptGetNoDefiniteRefusal`.
