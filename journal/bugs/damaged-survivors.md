# Two damaged survivors did not repair each other

An independent model-run test rebuilt without one node of three. The other two had damage in different records, and 10 of 120 ended streams became unreadable.

**Cause.** Only replicas in the same term repaired rows. Both sealed replicas quarantined their stores instead, and no salvage reads another node's quarantine.

**Fix.** Outside a common term, `RowRepairer` compares commit histories, as a salvage does, and accepts only complete rows. A round surveys the sealed replicas twice,
and only the second survey allows a quarantine. Otherwise a row that both lack would remove one store before the other had read it. A preview waits for those repairs.

**Cost.** One more survey per round. A node with damage reads its failed shards twice.

**Limit.** A store that was already in quarantine supplies no rows to another.

**Test.** `SalvageTest.damagedSurvivorsRepairEachOther`.
