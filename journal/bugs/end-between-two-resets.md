# An inherited child missed an end between two resets of one run

An independent model-run test of the Temporal plugins found this in both. It was a regression against release 0.2.0.

**Symptom.** A running root was reset. That run wrote and was terminated, and the original run was reset again before the stream closed. The inherited child's next record
went to the old stream. The same happened if the root's end was over 64 runs after the child's start.

**Cause.** The child made its own [search for the root's end](reset-before-close-child.md), which could disagree with the reset run's. It followed the base run's
`reset_run_id`, which the second reset replaced, and stopped after 64 runs.

**Fix.** That search is removed. A running child uses the stream of the run that inherited it, and the lookup for that run decides whether it continues or closes the old one.
The search for that run ends at the run in the stream's reference, or after 16 runs if the root was never reset.

**Cost.** One `describe` per attempt, as before, or two while the root's last 17 runs have not used the stream. After a reset, a process reads the start of each run
since the stream's last use once. A child's first write after a reset of its running root stores the reset run in the reference, as a lookup does.

**Tests.** `StreamOwnershipTest.inheritedChildWritesToASecondResetOfTheSameBaseRun`, its equivalent in `temporal-ownership.test.js`, and `temporal-long-chain.test.js`.
On real processes, 200 random sequences of resets, terminations and writes, half with each plugin, had 24 failures before the fix and none after it.
