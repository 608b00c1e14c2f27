# A new node without its store's volume backed up to its own disk

An independent model-run test of an earlier fix found it.

**Symptom.** The node created the `file://` directory and reported no lag, while the real backup lacked the shards that it led.

**Cause.** Only a node that had used the directory took its absence for an outage.

**Fix.** A node that joins with an empty data directory never creates the store. Its lag and its log show the missing volume.

**Cost.** If only new nodes get a directory, the operator must create `.tmp` in it, as the error says.

**Open.** A member that restarts with a new URL cannot tell whether it is the first to do so.

**Test.** `ClusterDiscoveryTest.newNodeWritesNoBackupInPlaceOfAnUnmountedVolume`.
