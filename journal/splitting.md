# Splitting

## Problem

Shards must divide under load, with crashes and old disks at any step. All shards of a node share one store, keyed by
stream hash. A split therefore copies nothing, but two local replicas with overlapping ranges would corrupt each other.

## Options

Ending the parent and starting two children would make every range immutable. It was not built: a follower that lacks
the split entry needs the parent group to stay alive, so retired groups need their own lifetime rules.

Instead the parent keeps its id and lower half, and the child's log continues at the index of the split entry. Indexes
then rise along every line of descent, and one number, the index of the last split, says how old a range is.

| Hazard | Rule |
| --- | --- |
| A node is assigned the child while its parent replica lags | A replica starts only when no local one covers its range |
| A snapshot from a lagging peer is wider than the local range | Snapshots from before the range's split index are refused |
| The store persists the split before the child's log exists, on all replicas | The child's log is synced first, and then both shard rows are written in one batch |
| An old map says that a replica was removed | Only the group's confirmed leader permits a deletion |
| A thousand machines join, and thousands of shards appear on three nodes | A shard splits only after it has fulfilled its plan, so splits alternate with moves |
| One hot stream splits its shard without end | A range splits at most twice for its rate |

A move between two nodes of one machine removes the old voter before it promotes the new one. The group briefly has two
voters, but never two on one machine.

## What the simulation found

Half of the seeds add, drain and remove nodes under all faults, with repair delays from 50 ms.

- An identity file from the founding, restored beside a later store, recreated a founding shard over its own
  descendant (2 of 3,000 seeds). The overlap check stopped the node. Founding now skips such shards.
- An address that was removed and joined again had two ids, and an old disk brought back the retired one. Addresses now
  keep their id, which the recovery rule makes safe.

The pause of a split has not been measured on a large shard.
