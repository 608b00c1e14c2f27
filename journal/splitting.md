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
- A power loss erased a new child's descriptor from every map. Voters that then received the parent as a snapshot never
  started the child, so it had no majority and no leader to publish the descriptor. Any replica of a child now
  publishes a missing one.
- A new node became a learner of every group before it had received its id, and a power loss erased its address. All
  groups then waited for it, including the controller that would have given it the id. A leader now pings the node and
  saves its address first.

## The pause

Three four-core machines held one shard with a million streams, which took 6,000 appends/s of 2 KB and split at 700 MB.
Sixteen HTTP clients each appended to a stream every 10 ms, with a median latency of 9 ms.

| Commit | First split | Splits of the halves | Measure |
| --- | --- | --- | --- |
| `2fa035f` | 668 ms | Under 120 ms | Commit visibility p99 in the split's 5 s window |
| `ff5fe6a` | 198 ms | 71 and 126 ms | The slowest of those HTTP appends. The worst window's p99 was 181 ms |

The child's election took 17 to 49 ms of that. On one-core machines with three nodes, the time from the first replica's
split until the child had a leader was 154 ms at the median and 400 ms at p90, with a maximum of 3 s in 291 splits. Most
of those nodes ran the code for the first time, which is the likely cause; it was not profiled. Splits for balance now
wait until the node's moves have finished.

## Details as of 0.4.0

- The child inherits the parent's members, suspensions and generation. It skips recovery only if no earlier boot of the node can have applied that entry, so a split works with one voter down.
- A replica stores its commit index when it applies a split, and repeats the split after a crash without a leader. A replica whose log holds the split applies it before it installs a later snapshot.
- After a rebuild of the controller, a returning node can bring plans that the new controller lacks. That controller then loads all plans again, and makes them cover each hash once. Of two splits at one hash, it keeps the one that has happened, or else the later plan.
