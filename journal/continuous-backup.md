# Continuous backup

## Problem

A backup was a copy of every data directory, so it needed a full stop or volume snapshots, and restored only onto as many nodes. The goal: lose every disk
under load, and restore on any number of nodes with all commits older than 10 s. The object store may be slow or dead, and no write may notice.

## The backup

It is the replicated log and the existing snapshot pages. Committed entries are the same on all replicas, so uploaders need no fencing, and nothing is
added to the log or to the commit path. A restore is a lossy [rebuild](rebuild.md) of all hashes, whose first map names the sources. That reuses the
`data-lost` rules, and gives `cluster rebuild` the same source for single shards.

| Question | Options | Choice |
| --- | --- | --- |
| Who shares a log object? | One per node halves the requests at two shards per node. But a new leader must search all nodes' objects, and retention and erasure must rewrite shared ones | One per shard |
| Where is the index? | A manifest that each upload rewrites needs compare-and-swap, which a shared directory lacks | In the keys. A split ends its object and is named in the key, so listings alone give a restore's plan |
| How does a missing last object show? | Only another object can name it | A head per shard, which doubles the writes. It is a lower bound, so a late write cannot harm it |
| How does a missing rebuilt shard show? | No log entry leads to it, so at first it did not, and a restore returned the shard that it had replaced. An object per rebuild could disappear with it | The replaced shard's head names it, because a restore that would use that shard reads this head. The controller's leader writes that, since one range can have several successors |
| Is a split's child covered before its first base? | That base can take minutes | Yes. The replay continues from the parent's base, in the parent's range, because indexes continue and no later entry concerns the other half |
| What is `--until` compared with? | Upload times are 4 s apart, and minutes late after an outage | The entries' own commit clock, during the replay |
| What does a dead store pin? | The log, without limit, as a replication slot does | Four times the retained log, under its own limit, so that it cannot use up a follower's allowance. Beyond that the log has a declared gap and the shard gets a new base. A stalled base releases its snapshot after a minute |
| Which library? | The AWS SDK's synchronous client, or MinIO's client with its own HTTP stack | The SDK, without its Netty client. It adds 12 MB to 120 MB of jars, and is loaded by the first request |

Each key also holds the cluster id, so a prefix that is emptied and claimed again still mixes nothing. An uploader reads the head before each write. That finds a
second uploader, and a store that has lost its contents.

S3's documentation gives these facts, on which the code relies. A `PUT` is atomic and never leaves a partial object, so objects of 8 MiB need no multipart upload.
A listing after a write has the key. Keys are listed in order, but not in directory buckets. `If-None-Match: *` fails with 412, or with 409 beside a concurrent write, so the
claim reads the owner back. A prefix takes 3,500 writes a second, and answers 503 while it scales. Only SeaweedFS and a throttling mock were run, not S3 itself.

## What went wrong

- The first write timeout was 3 s plus the transfer, to keep the 10 s through a silent connection. On a loaded machine SeaweedFS took longer, and failed the other requests when one was
  canceled. A store that is always that slow would accept nothing, so the timeout is 30 s.
- A replay first stopped listing at the first object that was complete after `--until`, as the plan does. In the simulation a timed-out write then took effect between the plan
  and the replay, with fewer entries and a later time, and the restore waited forever. The replay now follows the planned index.
- A model-run test found a gap after ordinary moves. The new leader started from a snapshot and uploaded first, so the former leader saw nothing left to do, or its replica was already deleted. Small shards got a new base
  at once, which hid that from the simulation. A former leader now fills such a gap, and its deletion waits up to 12 s.
- The same test made a rebuild wait forever for one altered object, with all other shards of that node behind it. A rebuild now reads the objects that it would use, and a failed replay lets the others go first.
- A child looked for its ancestor's base among four neighbors. After repeated splits the ancestor is further away, and the lag reported a gap that did not exist.

## Cost

Saltgrove at scale 0.05, 19,000 appends/s for 60 s after 40 s of warm-up, on three nodes with six shards and SeaweedFS over HTTP. The runs alternated on a shared machine with 32 cores,
and all missed the latency limits, with and without the backup. No window contained a whole base.

| Pair | CPU per append with the backup | Without | Ratio | Upload threads | Load average, with and without |
| --- | --- | --- | --- | --- | --- |
| 1 | 168 µs | 141 µs | 1.19 | 3.9 µs | 56, 27 |
| 2 | 142 µs | 137 µs | 1.03 | 2.4 µs | 17, 27 |
| 3 | 138 µs | 133 µs | 1.04 | 2.4 µs | 38, 23 |

A run with bases, `ingest.toml` at 60,000 appends/s for 130 s to `file://`, spent 25 of its 361 CPU seconds in the upload and bulk read threads. The latter also serve readers, so at most 3.2 µs per append were the backup's.
After SIGKILL, its 60,000 streams restored onto one node in 20 s, with equal offsets.

A million Saltgrove appends took 155 writes, 78 reads and 134 MB. The lag peaked at 4.4 s. Requests follow the shard count, not the rate: two writes and one read per busy shard and 4 s.
An idle node took 230 to 239 MB without a store, as much with `file://`, and 267 to 307 MB with S3, three minutes after its start. A backup of 255 MB restored onto four nodes in 23 s.

Extrapolated to the full load with 30 days of output, at an assumed $22 per TB-month and $5 per million writes: two bases of 154 TB and about 50 TB of log cost $7,900 a month. The writes cost $830 for 128 shards,
and $6,600 for the 1,024 that such a cluster has without [tiering](tiering.md).
