# `attempt abort` reported success for the wrong attempt

An independent model-run test of the operator's tools forgot `--producer`, or mistyped the epoch. The command printed `aborted`, and the
listed attempt stayed prepared.

**Cause.** The API accepts an abort of an attempt that has not opened, and fences that epoch. A worker needs that; an operator does not.

**Fix.** The command first checks that the attempt is undecided.

**Cost.** Repeating the command, or running it for a committed attempt, now fails with `NOT_OPEN`.

**Test.** `AdminCommandsTest.abortFailsUnlessItWithdrawsAnAttempt`.
