# A salvage dropped intact entries after a leader change

Found by `DamagedDirectoryTest` in CI on a loaded machine, where leaders changed while the fixture wrote. Release 0.2.0 has the bug too.

**Trigger.** Every log has a damaged block between a shard's last entry of one term and its first of a later term, above the shard's
stored state. The blocks may belong to other shards. The salvage ends the shard's log there and reports the rest as lost, although each
entry is intact. On real processes of 0.2.0, with paused nodes and then flipped bits, it lost 11 of 30 records, and none without the pauses.

**Cause.** A gap can hide that a leader replaced the earlier entry, so `ScannedGroup.readSuccessor` never changed terms across a gap.

**Fix.** The salvage continues if one of three proofs holds.

- The gaps change no entry of the shard. `ScannedLog` reads the damaged blocks record by record, and takes a damaged payload from another
  log if it matches the record's checksum.
- The later entry is the empty first entry of the very next term, and the earlier term has a committed entry: the log's start, or the first
  of two. Every later leader has that entry, so only the earlier term can precede the later entry. This needs no peer, and holds for any damage.
- The later entry is the empty first entry of any term, and the log saved a commit index at or above the earlier entry before the gap.
  A replica never truncates such an entry. A commit index after the gap proves nothing, because it may refer to a replacement.

**Cost.** A salvage reads the damaged blocks at a term change again, not measured.

**Limits.** The log still ends where no proof holds, because the intact bytes then fit two histories. Positions are `term:index`.

| Intact bytes | One history | Another history |
| --- | --- | --- |
| 1:1 1:2, gap, 3:3 | The gap has only other shards' records | It replaced 1:2, which never committed, by 2:2 |
| 1:1 2:2, gap, 3:3 | The same | It replaced 2:2 by 1:2, which the third leader committed |
| 1:1, gap, 3:4, and a peer with 2:2 2:3 | The gap had 2:2 2:3 | It had 1:2 1:3, from which the shard continued after a salvage lost term 2 |

In each second history, continuing would serve an entry that the shard discarded, or apply later entries to another state. Votes and peers' logs
could exclude some of them, but only with the logs of a majority and no earlier loss, which a salvage cannot verify.

**Test.** `SalvageTermChangeTest`, which also checks that a replaced entry is not continued.

**Regression.** An independent model-run test joined two histories through the proof by a committed entry, because an earlier salvage of the peers had lost that
entry. The replicas then differed. That proof now also requires the source's own last known term to match (`storedStateIsNotContinuedByAnotherHistory`).
As a further test showed, a log that lost the whole earlier term is then not continued. Two histories can leave the same logs, so that stays an expected failure.

A second salvage stopped at a term change that the first had crossed, which has [its own entry](salvage-output-copy.md).

**Later fix.** The first entry of a term now stores the distance to the previous entry's term, in spare bits of its record. That decides both remaining cases.
Logs of earlier releases keep the proofs above. `SalvagedLogTest` runs both formats.
