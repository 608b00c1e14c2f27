# One empty and one restored disk lost writes silently

A model-run audit reproduced the [documented case](../lost-logs.md#what-cannot-be-detected) on real processes. A and B acknowledge a write
that C misses, A is erased, and B's directory is restored from a copy. All 24 streams answered without the write.

**Cause.** Only empty and damaged logs counted as lost. The argument that B cannot know compares the contents of files, and holds for
a restored volume. It overlooks that copying or extracting files changes their inode numbers or modification times.

**Fix.** `CopyDetector` keeps one file that states both of its own values, and replaces it at each start. After a mismatch the node reports
its groups as `COPIED` until each has a leader. The change time was rejected, because a container runtime may change the owner of all
files at each mount.

**What remains.** Volume snapshots are undetected, as are [some restores in place](copy-with-reused-inode.md). Copies beside only original logs are not counted
either, because the manual lets a node with newer data pass it on to restored ones.

**Cost.** One file replacement per start, and one per group after a restore. If one node is emptied while another's current
directory is copied to a new disk, their shared shards need `cluster recover`.

**Tests.** `CopiedDirectoryTest`. `LostLogTest` has the case with a volume, as an expected failure.

**Check.** An independent model-run review read the argument for volumes against the code, and it holds. A rule that waits in the losing history also waits after one erased disk and one restart,
which must need no operator. It holds only for the replicas' own state, and the [fault model](../../docs/guarantees.md#fault-model) now says so. A [witness](../log-witness.md) in `/dev/shm`
would detect a restore without a reboot, and an object store's last index a restore to before that index. Neither is in the product.
