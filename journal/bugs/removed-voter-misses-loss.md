# A removed voter does not report that its restored shard has stopped

`LostLogTest.replicaKeepsCommitsThatItsGroupHasLost` showed it after the [TTL grace period](ttl-grace-period.md) changed the simulation's interleaving.
Without that change, one of its cases fails with 7 of 100 seeds. It was not run on real processes.

**Symptom.** Voters are restored to before a move, and the new voter returns without the move in its cluster map. The shard stops, as it should, and the other voters
report the loss. The voter that the move had removed stays a follower without a leader, and reports none.

**Cause.** The new voter sends its `VoterReport` only to its own members, and no map tells the removed one.

**Tried.** A stopped replica answered the removed voter's vote request with the later voters, and that voter then reported the loss. In 1 of 700 seeds, the forced
recovery then kept the restored history instead of the later data, against 0 of 700 without the change. The cause is unknown, so the change was dropped.
A second version of it passed two cases with each of seeds 1 to 700. That does not explain the failure, so it was dropped too.

**Test.** That test writes the new voter's map file, so that no interleaving selects the case. The shard's new voters in that file decide, not the plan.
With them, all three nodes must report the loss. Without them, the test expects only the removed voter's report to be missing, and that node must still not be ready.
It publishes the plan again only if the file lacks that too, because its controller plans nothing. All 21 cases pass with seeds 1 to 60.

An independent model-run review ran the six earlier cases without a saved map with 51 seeds. They failed in 24 of 306 runs before the grace period and the
restore ids, and in 87 after them. The replacement passed all 1,224 runs on both builds.

**Fix.** A stopped replica answers a pre-vote with the latest voters that it knows. A [rebuild](../rebuild.md) then selects the later log by its generation, whichever node reports the loss.
