# A second forced recovery from one backup reuses the terms of the first

An independent model-run test of the [lost move](lost-move.md) fix forced two nodes whose backup predated another forced recovery. When
the third returned, 10 of 24 streams stopped. A further `cluster recover` replaced their acknowledged record with a lost one.

**Cause.** A forced recovery adds a constant to the term, so both recoveries reach the same terms and generation. Release 0.2.0 stops too.

**Fix.** The terms are still reused, but each recovery has a random id. The two are [diverged histories](diverged-histories.md), so the node with
the first one stops.

**Test.** `LostMembershipTest.secondForcedRecoveryFromOneBackupReplacesTheFirst`. On real processes, 24 of 24 streams kept their record.
