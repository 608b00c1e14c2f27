# A lossy rebuild could put other records at acknowledged offsets

An independent model-run review of the changed tests found this.

**Cause.** A rebuild's source applies its whole log. A deposed leader's log can hold entries that never committed, and an open stream kept its incarnation. A token from before the
rebuild, within the stream's new end, then yielded other records than before instead of 410. The stream does end with `data-lost`.

**Evidence.** `LedgerWorkload.checkOffsets` was relaxed to allow this. With the earlier check, `Simulation.runRebuildSeed` failed for 2 of 2,123 seeds, 910060 and 910919. Both pass the relaxed check.

**Fix.** The source stores the shard time of the first entry beyond its proven commit index, atomically with the state, so a restart cannot forget it. A lossy rebuild
moves that time into the `DataLoss`. Every stream row has the time of its last write, so the lazy maintenance finds the affected streams, also ended ones, and gives them a new incarnation.
The proven index differs between nodes with equal logs, so a lossy rebuild has one source. The check requires equal records unless the writer's token is refused.

| Rejected | Why |
| --- | --- |
| Drop the unproven entries | Most of them were acknowledged |
| A new incarnation for every stream | Readers of streams that ended long ago would start again |
| A flag in each changed stream | A salvage applies the entries before it is known whether the rebuild is lossy |

**Cost.** A replica saves its commit index every 100 ms, so a stream that was written just before the failure can get a needless 410.

**Test.** `DeposedSourceTest`.
