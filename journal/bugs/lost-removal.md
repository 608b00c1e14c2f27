# A returning node removed the recovered nodes

An independent model-run test of the recovery procedures restored two nodes from before their removal, and forced them. When the third
returned, they left the status and failed `/readyz`, although they held the replicas.

**Cause.** The forced controller [issued the plans again](lost-plans.md), but not the node records, so the lost removal had the higher
version. The returning node also ignored all records from the nodes that it took for removed.

**Fix.**

- A forced controller issues the record of each member in its own term.
- It adds a removed node again if that node votes in a forced group. This covers a removal that reached the map before the recovery.
- A node accepts a removed peer's records once they include a forced descriptor in which both nodes vote.
- A version keeps its leader's term across a relocation, which had hidden all forced terms.
- A node does not become the learner of a leader that it knows to be removed. Forced nodes execute the plans that they receive, and
  in a simulation their term reached a running cluster that had replaced them and all their peers.

**Cost.** One record per node after a forced recovery, and the control message `ConfirmLearner`. An operator must repeat the lost
removals and drains.

**Test.** `LostMembershipTest` and `PlannerTest.forcedNodeRecordsReplaceALostRemoval`. On real processes, the case failed before the fix and
passed after it, both with the removal arriving before the recovery and after it.
