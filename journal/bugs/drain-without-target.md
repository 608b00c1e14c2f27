# A drain was accepted although only dead machines could take its replicas

An independent model-run test of the operator's tools suspected this from the code. The command waited without end, and no replica moved.

**Cause.** The planner counted every active machine as remaining.

**Fix.** A machine that has been down for the repair delay does not count, unless the node that leaves has been down that long too.
A shorter outage still counts, so that a restart does not refuse a drain.

The first fix exempted any node that was down. An independent model-run test of it drained a node just after its restart, while the
controller still showed it as down.

**Cost.** None.

**Test.** `PlannerTest.drainDoesNotCountAMachineThatIsDownBeyondTheRepairDelay`.
