# A salvage dropped intact entries after a leader change

Found by `DamagedDirectoryTest` in CI on a loaded machine, where leaders changed while the fixture wrote. Release 0.2.0 has the bug too.

**Trigger.** Every log has a damaged block between a shard's last entry of one term and its first of a later term, above the shard's
stored state. The blocks may belong to other shards. The salvage ends the shard's log there and reports the rest as lost, although each
entry is intact. On real processes of 0.2.0, with paused nodes and then flipped bits, it lost 11 of 30 records, and none without the pauses.

**Cause.** A gap can hide that a leader replaced the earlier entry, so `ScannedGroup.readSuccessor` never changed terms across a gap.

**Fix.** The salvage continues if one of two proofs holds.

- The gaps change no entry of the shard. `ScannedLog` reads the damaged blocks record by record, and takes a damaged payload from another
  log if it matches the record's checksum.
- The later entry is the empty first entry of the very next term, and the earlier term has a committed entry: the log's start, or the first
  of two. Every later leader has that entry, so only the earlier term can precede the later entry. This needs no peer, and holds for any damage.

**Cost.** A salvage reads the damaged blocks at a term change again, not measured.

**Limits.** The log still ends where neither proof holds: a header is damaged or no log has the payload, and an election skipped a term or
the earlier term has only one entry.

**Test.** `SalvageTermChangeTest`, which also checks that a replaced entry is not continued.

**Regression.** An independent model-run test joined two histories through the proof by a committed entry, because an earlier salvage of the peers had lost that
entry. The replicas then differed. That proof now also requires the source's own last known term to match (`storedStateIsNotContinuedByAnotherHistory`).
As a further test showed, a log that lost the whole earlier term is then not continued. Two histories can leave the same logs, so that stays an expected failure.

**Also open.** That test showed that a second salvage stops at a term change which the first one crossed, because `SupersededLogs` lacks the new proofs.
No fix was tried. It is an expected failure in `SalvageTermChangeTest`.
