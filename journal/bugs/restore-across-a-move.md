# A restore never served after a move between its snapshots

An independent model-run test drained a node before its snapshot, and after those of the other three. 6 of 8 shards and the controller stayed without a leader, and a rebuild found nothing to do.

**Cause.** The last snapshot had only tombstones, whose positions were the latest. Recovery retried the copy from them forever, and did not report that.

**Fix.** A restored replica reports such a source after 10 s. `RestoreCompleter` then runs the rounds of a rebuild, if every failed group has a restored state, none that has continued since, and no lost log.

Staggering the snapshots of the restore simulation across moves showed two more causes. A restored replica now awaits the learners too, whose snapshot may be the latest. Its node
remembers the restore until that replica has recovered, even if the map omits the node.

Voters did not await a learner that neither their logs nor the merged map named, because a node saves its map 100 ms late. It now saves the map before it starts a learner, which delays a copy by one file write.
With that stagger, 2 of 400 seeds had needed an operator. The simulation does not have it, and those seeds were not repeated.

**Wrong guess.** Ignoring the tombstones is not enough. The merged map has the later generation, so every replica counts as superseded, and a leader could never publish its descriptor.

**Cost.** Those shards wait about 10 s longer and get new ids. A shard of which no snapshot has a replica still needs an operator.

**Test.** `RestoreTest`: `replicasThatMovedOffTheLastSnapshotContinueFromTheEarlierOnes` and `shardContinuesFromTheSnapshotOfALearner`.
