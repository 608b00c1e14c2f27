# One page for many readers blocked the loop

**Found by** an independent model-run test.

**Symptom.** 3,000 new readers of a stream with 6,000 attempts delayed other streams by 2.5 s.

**Cause.** One task delivered every event of the page to every waiting cursor.

**Fix.** `PageScheduler` delivers about 512 events, or one reader's page, per poll. Readers join a read until its page's turn. Each reader still encodes them itself.

**Cost.** Up to 8 MiB of pages wait on each loop. Beyond that, a page is delivered at once.

**Wrong guesses.** With 4,096 events per poll, the script still showed 1.5 s on a busy machine. A poll starts only 16 connections, so long polls probably delayed the writers' new ones.

**Tests.** `CatchUpTest`.
