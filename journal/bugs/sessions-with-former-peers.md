# Sessions with former peers stayed open

An independent model-run test found it on real processes.

**Symptom.** On contended CPUs, a node kept up to 44 unused sessions for over 2 minutes, against a timeout of 30 s.

**Cause.** There were two. A contended node sends a `DelayReport` to every peer, and each counted as use. And the timeout counts ticks, so one side expires first. The other then dialed again, which renewed both.

**Fix.** A `DelayReport` does not count as use, and a peer that has been unused for half of the timeout is not dialed.

**Tests.** `MembershipChangeTest.sessionsWithAFormerVoterClose` has one case for each cause.
