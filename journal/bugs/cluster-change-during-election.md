# `cluster remove` failed during the controller's election

`ClusterCommandsTest` failed once on a loaded machine: a removal directly after a node's stop exited with 1 and "the controller is unavailable".
An independent model-run test of the operator's tools had seen the same with `drain`.

**Cause.** A node asks each of the controller's voters once and then answers 503, and the CLI never resent a change.

**Fix.** The CLI sends it up to 10 times, 500 ms apart, each time to the next URL. If a resend gets another refusal, it reports the result as unknown, because an earlier copy may have applied.

**Test.** `RemovalProgressTest`, with two refusals.
