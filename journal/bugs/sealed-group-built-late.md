# A repeated rebuild waited for a range that its own salvage had taken

Seed 5065 of the rebuild simulation found this, once its disasters included a lost `wal.end`. A rebuild never finished.

**Cause.** A source had restarted before it built its shard, so the next round sealed that shard and salvaged again. That salvage also completed the sealed shard. Its replica counted as one with uncompared
commits, and kept its range.

**Fix.** A replica that has only the first state of the same salvage as its successor is not retained.

**Test.** The rebuild simulation, in about one of 400 seeds. There is no scripted test.
