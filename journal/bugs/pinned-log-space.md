# One full disk made the leaders fill theirs

An independent model-run test of the core filled one of three disks under a steady, trimmed load. The other nodes' logs grew to 836 MiB, and 192 appends got `STORAGE_FULL`.

**Cause.** A live follower that lags pins its leader's log. The limit of that pin ignored the disk until it was full. A new leader also sent its
first appends as mandatory, which made a full follower catch up or copy a snapshot.

**Fix.** Pinned log stays below the spare space that it leaves, like the log for an outage. A leader marks full followers as optional before its first append.

**Cost.** On a small disk, a lagging follower needs a snapshot earlier.

**Test.** `LogSpaceTest`: `logForAFullFollowerLeavesHalfOfTheSpareSpace` and `newLeaderDoesNotMakeAFullFollowerCatchUp`.
