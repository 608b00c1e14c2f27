# A size estimate waited for a store write

An independent model-run test of the core noted, by reading, that `SegmentedStore.estimateBytes` took the writer's lock. It runs on the read threads once per
led shard, so one long batch could block all row loads and log reads.

**Fix.** The segment counters are in a concurrent map, which the estimate reads without the lock. There is no known cost.

**Test.** `SegmentedStoreTest.sizeEstimateDoesNotWaitForAWrite`.
