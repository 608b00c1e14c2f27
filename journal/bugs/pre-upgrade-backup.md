# A backup of an earlier release counted as original

An independent model-run test of recovery emptied A, and restored B from its backup from before the upgrade, beside a lagging C. All
12 streams answered without an acknowledged commit.

**Cause.** [`CopyDetector`](restored-files.md) took a directory without its file for an original, and earlier releases do not write it.

**Fix.** A log without that file reports `UPGRADED`, which counts like `COPIED` beside an empty and an original replica. `COPIED` itself
was rejected: it voids suspensions, so an upgrade with one dead machine would wait for an operator.

**Cost.** The first start after an upgrade replaces one small file per group, and needs the space for it. A node that missed
the upgrade cannot be told from a restored one until it has recovered. If another of three replicas is empty or damaged meanwhile, the
shard waits for an operator, unless the late node has a committed suspension.

That exception came from a second model-run test, in which a suspended node missed the upgrade, and one replaced disk then stopped all
shards. A suspended voter completes no quorum, so its copy hides no commit, and recovery does not even await its reply.

**Why the wait remains.** Let A be empty, B upgraded late, and C original. Either B missed the upgrade, or it committed entries with A while C was cut off,
and was then restored. All three disks are equal in both runs, and continuing loses commits in the second. One part could be narrowed: B
returns while suspended, is reinstated, and A loses its disk before B has recovered. B would have to report what its first round of probes proved. That was not tried.

**A witness was rejected too.** C could report that B's current boot is the first that it has seen since its own upgrade. That loses commits whenever an earlier
boot of B voted without a session with C: C restarted during B's suspension, C joined the group later, or C was a suspended one of five voters. A rule with these
exceptions needs upgrades in `RecoveryModel` first. Until then `cluster rebuild --accept-data-loss` ends the wait.

**Test.** `CopiedDirectoryTest`, and `SuspendedCopyTest`, which has an expected failure for the wait.
