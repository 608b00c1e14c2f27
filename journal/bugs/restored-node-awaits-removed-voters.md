# A restored node waited for removed voters

An independent model-run test of the [separation of histories](diverged-histories.md) restored three nodes, and replaced and removed two
while the third was down. The third returned and stayed unready until `cluster recover --accept-data-loss`, which lost nothing.

**Cause.** A restored replica trusts a later log only if one of its own voters has it. Both were gone.

The node receives the same removals and logs if the nodes were replaced *before* the restore and the later nodes were not emptied.
Its replicas may then hold acknowledged writes that the later logs lack. These designs were rejected:

| Design | Objection |
| --- | --- |
| Do not await a removed voter while the current voters have a leader | Discards the replicas in that second case |
| Also require the removal's time to follow the restore's | A wrong clock deletes data. So do later nodes that keep running and remove the silent voters |

**Fix.** The first leader after a restore logs a random id, and each configuration has the last eight. A later log that has the replica's last
id continues its restore, so the replica recovers like any lagging one, and keeps its state. Until the voters change, each start without a
leader needs a new id, because it may be a further restore from volume snapshots. A version with one id failed the second test below.

**Cost.** A field in membership entries and marker metadata, and one entry per group after such a start.

**Limit.** A replica still waits and copies a snapshot if it has received no id since its last start without a leader, or has missed eight.
The child of a restored replica needs an id of its own, so a node that misses both the split and the child's move copies the child.
`restoredNodeWithoutARestoreIdRejoinsAfterItsFormerVotersWereRemoved` is expected to fail.

**Test.** `restoredNodeRejoinsAfterItsFormerVotersWereRemoved`, `restoredNodeKeepsItsLogsIfLaterNodesHadRemovedItsVoters` and
`restoredNodeReplaysASplitAfterAForcedRecovery` in `FaultsAfterRestoreTest`.

**Later fix.** Restore ids are gone, and this wait with them; see [rebuild](../rebuild.md). `RestoredVotersTest` has the scenario.
