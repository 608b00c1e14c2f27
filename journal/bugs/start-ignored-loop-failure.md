# A full disk during a restore or a join hung the node

An independent model-run test started a marked directory on a full disk. No node became ready, also after space was freed, and no message named the disk.

**Cause.** The write of the enlistment failed on the event loop, which then scheduled no further attempt. The main thread, which restarts the node, waited for the result.

**Fix.** Every wait of `ClusterDiscovery` ends at the loop's first failure. The supervisor then reports the disk, and starts again.

**Test.** `ClusterRestoreTest.failedWriteEndsTheStartAndALaterOneCompletesTheRestore`.
