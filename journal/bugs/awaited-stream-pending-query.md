# A new reader of an absent stream lost its first records during a query

**Found by** an independent model-run test of the [query after the first snapshot](awaited-stream-first-snapshot.md), on real processes.

**Symptom.** Directly after a reader connected, a writer created the stream with a record, and trimmed or deleted it. With 20 ms each way between two nodes,
the reader got a failure without the record in 212 of 768 cases. No release has this bug.

**Cause.** A cursor with a pending query did not [attach at the creation's snapshot](awaited-stream-first-records.md), and so dropped the live records.

**Fix.** A snapshot with the awaited incarnation shows that none was missed. The cursor attaches at once, and ignores the query's response. The same run then lost 0 of 838.

**Cost.** None.

**Test.** `AbsentStreamTest.getsTheFirstRecordThatDirectlyFollowsItsFirstSnapshot`.
