# A catch-up used the last free byte

This was a documented limit of the [full-disk design](../full-disk.md). A script filled one of three disks, wrote 700 MiB, and then killed a second
node or restarted the full one. In both cases the full node exited with `No space left on device`.

**Cause.** A full replica ignored only optional appends. Mandatory appends, a recovery's log copy and snapshot pages checked no space.

**Fix.** A disk is *critical* when less than 256 MiB would remain after the unwritten changes, or when it is below 512 MiB and the store is backlogged.
The node then accepts another 16 MiB from its peers, so that a current replica can still commit deletes. After that it ignores appends and
holds its transfer requests, until the disk is no longer critical. A full node polls its free space every 100 ms.

**Cost.** A catch-up that would just have fitted into the last 256 MiB now waits for space. With a threshold of 128 MiB, one run left only 16 MiB.

**Limits.** A shard that needs the waiting replica is unavailable, as it was after the exit. Another program that takes the last byte still stops the node.

[Reservations of whole backlogs](shared-catch-up-quota.md) have since removed that cost.

**Test.** `LogSpaceTest.catchUpOnACriticalDiskWaitsForSpace`.
