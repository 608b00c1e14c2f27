# A cold start waited for dead non-voters

A model-run review of [the recovery rule](../recovery-rule.md) listed this. If all voters restarted during a move whose learner was dead, or
just after the removal of a dead member, the group needed a forced recovery.

**Cause.** Any learner might have received its promotion alone, and have campaigned. And only a checkpoint recorded that a removal had
committed.

**Fix.** A leader promotes only a learner that a committed entry marks as promotable, and removes that mark when the learner fails.
Recovery awaits no other learner. A replica stores its commit index as soon as a membership entry commits.

**What remains.** Without [boot witnesses](../running-majority.md), the wait is still needed if all voters crash while the mark is set, or within one fsync of a removal's commit.
`RecoveryModel` has counterexamples for not awaiting a promotable learner, and for promoting an unmarked one.

**Cost.** One more entry for each move.

**Tests.** `MembershipChangeTest` and `RecoveryModelTest`.
