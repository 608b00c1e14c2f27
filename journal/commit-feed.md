# The feed of commits

## Problem

A job that bills or indexes had to list all streams and compare offsets: 55 MB for 200,000 streams to find three changes, and a stream that was deleted between two passes was missed.
A feed needs an index by time, but every row of a shard is keyed by hash, because a split or a rebuild hands over a hash range and copies nothing.

## Options

These were compared by reasoning. Only the last was built.

| Where the entries are | Why not |
| --- | --- |
| The Raft log | It is truncated within seconds under load, and an entry names an attempt by number, so its meaning needs the state |
| Rows keyed by stream hash and sequence | They split for free, but a poll must seek in every stream |
| Rows in fixed hash buckets | A poll seeks in every bucket, and a split is not on a bucket's boundary |
| A log at the shard's start hash, which the child copies at a split | A split or rebuild would copy a day of entries before it could answer |
| **A log at the shard's start hash, which stays with the lower half** | Chosen |

Both halves of a split continue the parent's numbering, so one sequence is a valid position in both. The upper half stores which logs have its earlier sequences (`FeedHistory`), and a reader asks those
shards for them. Snapshots, moves and backups needed no change, because the rows are an ordinary kind. The price: a consumer that is behind a split scans the old log once for each
descendant, and a lossy rebuild of the lower half also refuses such a consumer of the upper half.

| Cursor | Verdict |
| --- | --- |
| One timestamp for all shards | Constant size. But an idle shard would have to log that it has passed a time, one unavailable shard would stop all, and a loss could be told only by comparing clocks |
| A position that the server stores | Needs writes by readers, and cannot share a transaction with the consumer's effects |
| **A sequence and a history id for each hash range** | Chosen. Under 8 characters for each of 4,096 shards in `FeedCursorTest`. `POST` and partitions cover large clusters |

The history id is a hash of the cluster id and the shard's random loss id, so two restores of one backup differ. Sequences are dense, so each replica deletes old rows by itself, and a missing row is a 410.
Rows stay a quarter longer than the retention, because a new consumer starts at the oldest entry and would otherwise race with the deletion.

Rows hold no records. `records=true` reads the streams, so a delete takes effect in the feed at once, and erasure has nothing more to rewrite.

`live=sse` polls instead of subscribing. Each event carries the whole cursor, so a busy feed needs batching anyway, and the shard keeps no state for a consumer.

## Wrong guesses

- **Rows that follow the write batches.** Replicas then had the same entries in different rows, and the tests that compare replicas byte for byte failed. A row now has the entries of one second, and a batch
  extends the last row. That costs one read for each batch. Rows of a fixed 128 entries would have kept a slow shard's entries for up to 128 retentions.
- **The lower half returned the upper half's entries** to a cursor from before the split, and the upper half's query then returned them again. 15 of the first 60 simulation runs reported it.
- **A salvage without a store replays a founding shard as if it had all hashes,** so its entries went to the log at hash 0. After a lossless rebuild, a lagging cursor read another shard's log, and silently missed them.
  A simulation seed found it after the first 100 runs had passed. The replay now starts at the shard's own hash (`FeedRebuildTest`).
- **A page that ends 250 ms after its start.** On a cluster slower than that, only the fastest shard would have advanced. The time now runs from the page's first entries.
- **A new cursor that starts before a restore.** An independent test got 85 of 150 commits with `upToDate`, because the upper halves no longer recognized the lower halves' history ids.
  And 22 of 22 earlier commits of streams with a prepared attempt were `removed`, because the restore had replaced their incarnation. All earlier entries cannot be promised: each shard's backup ends at its own time,
  so a lower half may end before its split. A data loss now restarts `FeedHistory`, which removes both cases without a new format or query (`FeedRestoreTest`). A page whose record reads span
  the loss can still say `removed`, and its cursor then gets 410.

## Measurements

| What | Conditions | Result |
| --- | --- | --- |
| The feed's share of the nodes' Java CPU samples | Saltgrove at scale 0.03 without a consumer, three nodes, 45 s of Flight Recorder, one run on an overloaded shared machine that missed its latency limits | 11 of 1,978, or 0.6%. The samples omit the kernel and RocksDB |
| Server CPU for each append, without and with the feed | Saltgrove at scale 0.08 without a consumer, three nodes, 45 s, one pair on nine shared CPUs. Both runs missed latency limits, and the second was invalid | 84.2 and 81.5 µs, so the noise exceeds the cost |
| A consumer through a SIGKILL and a restart | Three local nodes, 48 shards, 23,490 commits in 83 s | Each commit once and in order |
| Reading those commits again | The same cluster, idle | 24 pages in 0.5 s. An empty page takes 3 to 5 ms, and the cursor has 320 characters |

The comparison was not repeated, and no real cluster had more than 48 shards. `FeedReaderTest` reads 4,096 scripted ones.
