# One page for many readers blocked the loop

**Found by** an independent model-run test.

**Symptom.** 3,000 new readers of a stream with 6,000 attempts delayed other streams by 2.5 s.

**Cause.** One task delivered every event of the page to every waiting cursor.

**Fix.** `PageScheduler` delivers about 4,096 events per poll. Each reader still encodes them itself.

**Cost.** Up to 8 MiB of pages wait on each loop. Beyond that, a page is delivered at once.

**Tests.** `CatchUpTest`.
