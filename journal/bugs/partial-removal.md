# A refused removal removed its first node

An independent model-run test of the operator's tools ran `cluster remove 2 3` on four machines. It exited with 1, and node 2 was removed.
`cluster drain` and a mistyped later id had the same effect.

**Cause.** The command sent one request per node.

**Fix.** One request names all nodes, and the controller checks the whole list before it changes any. A check in the CLI would use a
stale map, and an undo can come after the removal has completed.

**Cost.** The peer message `SetNodeState` has a list. The HTTP request and response for one node are unchanged.

**Tests.** `PlannerTest.stateChangeAppliesToAllNodesOrNone`, `ClusterCommandsTest.clusterFormsGrowsShrinksAndRecovers`.
