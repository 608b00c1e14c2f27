# A pending read delayed the switch to a follower

An independent model-run test of the Java client cut its link to a leader while it read a stream of one byte. The
[switch to a follower](unreachable-leader.md) took 8 s instead of 1.6 s, and new readers failed meanwhile.

**Cause.** The allowance for a large transfer used a read's requested page size. It also stayed until no request was in flight.

**Fix.** Only the payload of a request that is still unanswered delays the switch. A large response reports its own progress.
A second test found the same mistake in the wait for an unanswered plain append, of 9.6 s instead of 3.1 s, and in a relay's wait.

**Test.** `UnreachableLeaderTest`.
