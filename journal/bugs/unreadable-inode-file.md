# An unreadable `inode` file failed every start

An independent model-run test of recovery made that file's sector return `EIO`. Each start exited with `Input/output error`.

**Cause.** `CopyDetector` bypassed `Disk.readFile`, which returns zeros for an [unreadable block](unreadable-sector.md).

**Fix.** It uses that method. The zeros mismatch, so the node counts its files as copies and replaces the file.

**Test.** `CopiedDirectoryTest.unreadableMarkerIsACopy`.
