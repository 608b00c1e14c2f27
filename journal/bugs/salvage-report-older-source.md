# A salvage reported no loss when it selected an older state

Found by an independent model-run test on real processes.

**Trigger.** `quarantine/` is kept after a salvage. The node writes until it deletes its first log segment, and then loses `store/`. The next
salvage selects the state in quarantine, and calls the shard intact without naming the lost entries.

**Cause.** `DirectorySalvage.reportGroup` took the last known index only from the selected source's log.

**Fix.** It also reads that index from the logs of all newer sources.

**Cost.** None.

**Test.** `SalvageHistoryTest.reportNamesTheLostEntriesOfANewerLog`.
