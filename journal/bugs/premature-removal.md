# `cluster remove` printed "Complete" too early

An independent model-run test of the operator's tools suspected this from the code. A scripted server confirmed it.

**Cause.** The command took a node that the status lacked for removed, although the answering node's map could predate the join.

**Fix.** The status has `mapStale`, which is true unless the map equals the controller's. The command skips a stale status that lacks a node.

**Cost.** The command ends only while the controller answers.

**Regression.** An independent model-run test of this fix found that the CLI of 0.2.0 rejected the new field. A node now sends it only for
`includeMapStale=true`, and the CLI ignores unknown fields. No other reply that the CLI of 0.2.0 parses strictly has gained a field.

**Test.** `RemovalProgressTest` and `ClusterCommandsTest`.
