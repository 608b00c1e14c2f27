# A second forced recovery from one backup reuses the terms of the first

An independent model-run test of the [lost move](lost-move.md) fix forced two nodes whose backup predated another forced recovery. When
the third returned, 10 of 24 streams stopped. A further `cluster recover` replaced their acknowledged record with a lost one.

**Cause.** A forced recovery adds a constant to the term, so both recoveries reach the same terms and generation. Release 0.2.0 stops too.

**Open.** The restored disks hold no trace of the first recovery, so only an outside value can order the two. Two designs were rejected
without being built:

- A random increment lets the first recovery win half of the time, and then deletes the newer records without an operator.
- An increment from the wall clock changes what node id blocks, a child's first term and relocated versions derive from the term.

Emptying the missing node before it returns avoids the bug.

**Test.** `LostMembershipTest.secondForcedRecoveryFromOneBackupReplacesTheFirst`, as an expected failure.
