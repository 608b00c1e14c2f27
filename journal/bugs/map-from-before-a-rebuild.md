# An old `cluster.map` crashed or blocked a rebuild

An independent model-run test followed the node's advice to restore a damaged map, with a file from before a rebuild. One preview ended the node, and another rebuild waited forever.

**Cause.** Only the map says which groups a rebuild has created. Without that record, a salvage replayed the controller's log as a founding shard's, and the map listed two shards for each range.

**Fix.** A map with a rebuild is also saved as `cluster.map.copy`, and a start merges both. A salvage replays only the groups that the map knows as founding shards.
If both files are old, or 0.4.0 ran last, the map has two shards that start at one hash. A rebuild then counts both as failed, and its record removes them.

**Wrong guess.** Refusing such a map leaves the operator with intact data that nothing serves.

**Cost.** After its first rebuild, a cluster writes its map twice.

**Test.** `SalvageTest`: `mapFromBeforeARebuildIsCompletedFromItsCopy`, `rebuildRemovesTheReplacedShardsOfAMapWithoutItsCopy` and `mapFromBeforeARebuildStopsNoLaterRebuild`.
