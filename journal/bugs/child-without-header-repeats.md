# A retried child without a header repeated its answer in its root's stream

An independent model-run test found it.

**Symptom.** A child that 0.3.0 had started was retried after the upgrade, and the root's stream had both answers.

**Cause.** The resolver shared the stream by the parent close policy alone. The plugins also check the retry policy and the cron schedule.

**Fix.** `Generations.findSharedLocation` applies all three, and gives a reset or a retry its own stream. A run that a released worker has begun keeps its root's stream, so that its output is not split.

**Tests.** `UpgradeTest.retryOfAReleasedChildHasItsOwnStream` and `ForkTest.childWithoutAHeaderThatCannotShareHasItsOwnStream`.
