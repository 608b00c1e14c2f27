# A waiting writer queued behind stale resolver requests

**Symptom.** Seed 12 of `draw-workload` ran at half load on six machines, on a quiet VM. Its two windows with two machines down lacked a majority, and are exempt. Two normal windows followed.
The last five then had a commit p99 of 4.2 to 10.6 s, although the median was 15 ms, commit delivery under 25 ms, provisional records under 160 ms, and the servers had idle CPU.
So a few streams with many readers waited in `prepare`.

**Suspected cause.** An ordered prepare behind a lost commit waits for a resolver. A resolver asked the engine about the leaders' requests in arrival order. After an outage, steps run without
pauses and announce many attempts that their workers then decide. The generator gives a member only about four engine requests per second at that scale, so such a backlog lasts for tens of seconds.

**Fix.** A leader repeats a request only while a writer waits, so `RequestLane` gives the most recently repeated one every other turn.

**Not confirmed.** Two runs at scale 0.02, with six times that rate, did not show the symptom. The one run at half load since the fix, at `c1862431`, shows nothing about it, because it collapsed earlier:
the retry storm had 3.1 s, a majority was lacking for 35 s instead of 10, and the commit p99 reached 36.7 s, or 12.5 s in a window with a majority. The generator lagged by 7 s, and no promise was violated.
That VM waited 88 s for its host, against 1 s in the first run. A regression among the other changes between the runs is not excluded.

**Test.** `ResolverWakeUpTest.successorPrecedesABacklogOfRequestsForDecidedAttempts`.
