# Automatic deletion removed a fork's source

An independent model-run test found it on real processes.

**Symptom.** `seed` succeeded, and the fork was empty or had part of an attempt.

**Cause.** There were three. A policy's pass deleted on the evidence of an old snapshot. Its scan waited for a seed only if the successor had no row, which `locate` and `abort` create. And a TTL and `--retention-ms` waited only if the close reason was `superseded`, which a generation that had already ended does not get.

**Fix.** `ForkRetention.awaitsSeed` is the one rule, and measures from the supersede, whose time the row has from feature level 3. The leader evaluates a policy's conditions again just before each of its deletes.

**Rejected.** Counting a supersede as a write. After a rebuild that gives an ended stream a new incarnation, which would invalidate the seed's ranges.

**Cost.** The second check sees 63 successors; beyond them, the scan's result stands. Before the finalization, the wait counts from the last write.

**Tests.** `PolicyEnforcementTest` and `ForkRetentionTest`.
