# A restored node waits for removed voters

An independent model-run test of the [separation of histories](diverged-histories.md) restored three nodes, and replaced and removed two
while the third was down. The third returned and stayed unready until `cluster recover --accept-data-loss`, which lost nothing.

**Cause.** A restored replica trusts a later log only if one of its own voters has it. Both were gone.

**Open.** The node receives the same removals and logs if the nodes were replaced *before* the restore and the later nodes were not emptied.
Its replicas may then hold acknowledged writes that the later logs lack. These designs were considered, and none was implemented:

| Design | Objection |
| --- | --- |
| Do not await a removed voter while the current voters have a leader | Discards the replicas in that second case |
| Also require the removal's time to follow the restore's | A wrong clock deletes data. So do later nodes that keep running and remove the silent voters |
| The first leader after a restore logs a random id, which later configurations inherit | Left to try. It changes the format of membership entries |

**Test.** `FaultsAfterRestoreTest.restoredNodeRejoinsAfterItsFormerVotersWereRemoved` is an expected failure.
`restoredNodeKeepsItsLogsIfLaterNodesHadRemovedItsVoters` is the second case, which a fix must still pass.
