# A waiting writer queued behind stale resolver requests

**Symptom.** Seed 12 of `draw-workload` ran at half load on six machines, on a quiet VM. Its two windows with two machines down lacked a majority, and are exempt. Two normal windows followed.
The last five then had a commit p99 of 4.2 to 10.6 s, although the median was 15 ms, commit delivery under 25 ms, provisional records under 160 ms, and the servers had idle CPU.
So a few streams with many readers waited in `prepare`.

**Suspected cause.** An ordered prepare behind a lost commit waits for a resolver. A resolver asked the engine about the leaders' requests in arrival order. After an outage, steps run without
pauses and announce many attempts that their workers then decide. The generator gives a member only about four engine requests per second at that scale, so such a backlog lasts for tens of seconds.

**Fix.** A leader repeats a request only while a writer waits, so `RequestLane` gives the most recently repeated one every other turn.

**Not confirmed.** Two runs at scale 0.02, with six times that rate, did not show the symptom. The seed has not run at half load since the fix.

**Test.** `ResolverWakeUpTest.successorPrecedesABacklogOfRequestsForDecidedAttempts`.
