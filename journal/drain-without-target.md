# A drain was accepted although only dead machines could take its replicas

An independent model-run test of the operator's tools suspected this from the code. The command waited without end, and no replica moved.

**Cause.** The planner counted every active machine as remaining.

**Fix.** A machine that has been down for the repair delay does not count, unless the node that leaves is down too. A shorter outage
still counts, so that a restart does not refuse a drain.

**Cost.** None.

**Test.** `PlannerTest.drainDoesNotCountAMachineThatIsDownBeyondTheRepairDelay`.
