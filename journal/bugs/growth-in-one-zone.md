# A cluster never became `settled` after growth in one zone

An independent model-run test of the operator's tools added eight machines to one of three zones with one machine each. One node got no replica.

**Cause.** `settled` required a replica on each active node. Every shard had voters on the two machines of the other zones, and that node
shared no ring window with them, so the planner had finished without it.

**Fix.** `settled` no longer has that condition. The controller already reports whether it has planned for every join.

**Rejected.** A move beyond the window. It would copy data in existing clusters, and not relieve the two machines that hold every shard.

**Test.** `PlannerTest.clusterSettlesAfterGrowthInOneZone`.
