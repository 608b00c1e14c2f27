# A node with a full disk was ready

An independent model-run test found it on real processes.

**Symptom.** A rolling restart that followed `/readyz` stopped the next node, and all writes got 507.

**Cause.** Readiness ignored that a full node does not count toward the majority that must have space.

**Fix.** The node is unready while its disk is full and one of its groups has a majority with space among the other voters.

**Rejected.** Making every full node unready. Disks fill together, and a load balancer would then refuse the reads and the deletes that free them.

**Tests.** `FullDiskTest.fullNodeIsUnreadyWhileWritesDependOnEachOtherNode`.
