# A second salvage appended a discarded history

An independent model-run test of recovery damaged the entries that a restart had written, salvaged the node, wrote more, and salvaged
it again. Discarded records followed the new ones, or the node exited. In a reproduction on real processes, they also replaced the new ones.

**Cause.** The gap hid the hard state of the restart, and `GroupSalvage.writeGroup` took the term from before it. The next leader reused
the term of the entries after the gap, so the second salvage took two histories for one.

**Fix.** The salvaged hard state has the highest term of any intact record in the node's logs. A salvage by an earlier release may
already have reused a term. So the salvage also compares each pair of logs at their last common entry of each term. If the payloads
differ, it ignores the log of [lower precedence](salvage-log-precedence.md) from that term on.

That missed a reused term if the two logs shared no entry of it, or their last common one was equal. The salvage now compares all common
entries, and takes an entry of such a term from a [superseded log](salvage-gap-before-later-term.md) only at or below an equal one.

**Cost.** Two reads per common entry and comparison of two logs, not measured.

**Test.** `SalvageHistoryTest.secondSalvageOmitsTheEntriesThatTheFirstDiscarded`, `GroupSalvageTest`.
