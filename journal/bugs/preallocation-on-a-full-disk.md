# A small catch-up used the last free byte

**Found by** an independent model-run test of the [reservation of whole backlogs](shared-catch-up-quota.md).

**Symptom.** A node with 30 MiB free lacked 3 MB, and a second node died. It exited with `cannot write empty.spare: No space left on device`.
Release 0.2.0 does the same.

**Cause.** The log preallocated its next segment of 32 MiB, and the node granted a quota of 8 MiB, both without regard to the free space.

**Fix.** The log preallocates only if 16 segments fit. Entries must fit above a [margin](catch-up-margins.md). The only exception is 1 MiB of
batches of at most 64 KiB for current replicas, because deletes need them. In one run on three real processes, the node served 24 of 24 streams.

**Cost.** Below 512 MiB, an fsync of a growing log also writes file metadata. When a disk becomes full, larger batches wait for the first
measurement, which starts within 250 ms.

**Limits.** That 1 MiB or a checkpoint of earlier changes can still fill a disk, which stops the node.

**Test.** `WriteAheadLogTest.preallocatesASegmentOnlyWithEnoughFreeSpace` and `LogSpaceTest.smallBacklogsDoNotUseTheLastFreeBytes`.
