# Many damaged streams blocked a rebuild

An independent model-run test zeroed the records of 90,000 streams with long names. Every rebuild failed.

**Cause.** The node's survey named them all, and exceeded the size of a frame.

**Fix.** A survey names 200 streams per shard, and counts the others, which the node logs.

**Test.** `SalvageTest.reportCountsTheDamagedStreamsThatItDoesNotName`.
