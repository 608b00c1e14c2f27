# The deadline index

## Problem

Millions of cold streams have timeouts, TTLs or tombstones, and may cost no memory. An index on disk
must be ordered by time, but splits, snapshots and deletion need rows ordered by hash.

## Options

Only the last was built; none was timed.

| Key | Split | Cost |
| --- | --- | --- |
| Time, hash | Free | Shards share one range, so a snapshot or deletion filters all of it |
| Hash bucket, time | Free at bucket boundaries | A cursor and a seek per bucket, thousands per shard in a small cluster |
| Shard start hash, time | Rows must move | One seek finds everything due |

The index is derived from the stream rows, so a split need not move it while requests wait. It stores
two background tasks instead: the parent deletes the child's rows, and the child rebuilds its own.
A request always runs its stream's due maintenance first, so a missing row only delays the timeout of
a stream that nobody touches.

Each write batch moves a stream's row if its deadline changed. Leaving an early row in place would
save writes, but then the index would depend on each replica's batch boundaries, and a follower would
keep rows that no log entry removes.
