# A zombie entered a name just after its delete

**Found by** an independent model-run test of the recent fixes.

**Symptom.** An attempt whose clock was 3 s ahead started before a delete, and opened 1.3 s later. It committed into the deleted name, while
an attempt with a correct clock got `FENCED`.

**Cause.** Its start time was after the threshold, and ahead by less than the margin that the [check for future start
times](future-start-after-delete.md) tolerates.

**Fix.** No attempt starts after its first command arrives. An unopened attempt that arrives before the delete's time plus the margin is
therefore fenced whatever its start time, and its abort [must be resent](abort-within-skew-margin.md). Commands that an earlier release logged apply as before.

**Cost.** A clock that is ahead no longer shortens the 2 s for which a deleted name refuses attempts.

**Test.** `DeletedNameClockTest`.
