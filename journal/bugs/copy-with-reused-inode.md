# A restore with `cp -a` counted as original

An independent model-run test of recovery restored a backup of a running node over its files, beside an empty and a lagging node.
Acknowledged commits were lost silently. In an emptied directory, ext4 also reused the inode number in 2 of 8 restores.

**Cause.** [`CopyDetector`](restored-files.md) compared only the inode number and the modification time, and `cp -a` can keep both.

**Fix.** The file also states its birth time, and a graceful stop replaces it.

**What remains.** A restore in place after a crash, from a backup of the same boot, changes at most the change time. `rsync` would
skip the file. The change time is no evidence either: a `chown` at each mount sets it, and each cold start beside a dead voter would
then wait for an operator. Platforms without birth times keep the earlier limit. docs/recovery.md lists both.

**Test.** `CopiedDirectoryTest`.
