# Tiering

## Problem

Thirty days of the full load take 463 TB of local disk, and a rebuild takes days. Old records must move to the object store, which then has their only copy.
So the safety argument came first, and the design is the smallest one that satisfies it.

## Safety argument

1. **No local byte goes before its copy is durable.** Only a leader's `Offloader` proposes extents, and only after the `PUT` has returned and the store still shows every member's probe.
   A failed or late `PUT` leaves an object that nothing names. Each name has a nonce, so a deposed leader overwrites nothing.
2. **A replica always has the rows or the extent.** It stores the extents and the `G` row that deletes its rows in one batch. A read looks locally first and for an extent second, so no order of the two loses a record.
   Extents are offsets, because replicas divide commits into rows differently. The packer checks that a stream's extents have no gap.
3. **Applying never needs the store.** A recall logs the rows themselves. Followers, replays, salvages and restores therefore work as before, also while the store is down.
4. **A name is archived whole, and only unchanged.** One group replaces all its rows by a stub. The leader proposes it only if no operation has touched the hash since before the rows were read, and no request holds them.
   A stream without a row counts as absent only after a look at its plain name.
5. **An object is deleted only if no state can name it.** Its name has a deadline in shard time, after which the leader proposes no first reference. Every live or restorable state is a retained base plus later entries.
   So the object is garbage if the oldest retained base of each of its hashes is past the deadline, and no retained base names it. A lossy rebuild can turn shard time back, so that base must also have
   the writer's shard id or a higher one, and nothing is collected in the range of a shard without a base. Splits need no reference counts.

What remains outside the argument: a state from before the retention that an operator brings back, and the loss of the store itself.

## Choices

| Question | Options | Choice |
| --- | --- | --- |
| Can pointers name the backup's log objects? | It saves one upload. But 50 turns are in 50 objects, beside other streams' withdrawn records | No. The log is the temporary copy, and record objects serve both the tier and the backup |
| Where are a stream's extents? | In its row they would be rewritten with each batch, 300 KB for a stream of 100 GB | In `O` rows |
| What stays of an ended name? | The first design had sorted index objects and 10 bytes per name. It needs a second LSM tree in the object store, with merges, splits and erasure of its own | One stub with the name. Prefix filters, expiry and retention need no object read |
| Does a cold read bring the rows back? | Serving them from a cache saves a log entry, but the applier and the leader would then disagree about what is loaded | Yes, through the ordinary state machine. Records stay in the store |
| Where is the stub? | In a row of its own, every miss needs a second lookup | In the plain name's row, which a create loads anyway. A flag in the shard's row spares clusters without tiering the check |
| How does a restored cluster get the objects? | Packing them again rewrites every pointer through the log | An object has the same name under every prefix, so the controller's leader copies the bytes |
| How does a shard find deleted records in objects? | Marks at each delete would need their own replication and splits | An object's name has its number of offsets. A sweep that counts fewer copies the rest. An object that spans a split is always copied; objects cover consecutive hashes, so that is one per earlier sweep |
| Which error does a cold request get? | A new code would break the connections of older clients | `UNAVAILABLE` with a fixed prefix. A plain one made the client search for another leader, for all streams of the shard, and hid the cause |

## What went wrong

- The restore checker read one page of each stream, which had always been the whole stream. A page now ends with a block, so it reported lost commits until it followed the pages.
- "Off the commit path" held for the threads, but not for the connections. With SeaweedFS stopped by `SIGSTOP`, 400 cold readers filled the send window for 5 s each. Live writes got 429, and their p99 rose from 29 ms to 3.9 s.
  The simulated test had sent one request at a time. Waiting reads now get a quarter of the window, and the same test has a p99 of 69 ms against 33 ms.
- The fixed upload window of 120 s kept erased records in objects past a deadline of 60 s. It is now at most one erasure step.
- A rolling change of the prefix left objects behind. A node with the old prefix still saw every probe there and kept offloading, after the others had written the new prefix's bases, and the copy took only what bases name.
  It now also takes the old prefix's objects whose deadline follows a base, and runs again once all members have probes in the new one.

## Measurements

Single runs on a shared host with 32 cores, with three nodes and `file://`. Times vary by a factor of four with the host's load, so compare only within a row.

| Closed streams of 64 KB, and 1,000 recent ones | 4,000 | 40,000 |
| --- | --- | --- |
| `store/` of a node, with tiering | 52 MB | 54 MB |
| `store/` without | 251 MB | 2,039 MB |
| Whole data directory, with tiering | 373 MB | 760 MB |
| Whole data directory without | 572 MB | 2,777 MB |
| Rebuild of a node, with tiering | 3.0 s | 4.8 s |
| Rebuild without | 5.4 s | 11.8 s |
| New node with splits and moves, with tiering | 11.0 s | 13.5 s |
| New node without | 12.2 s | 15.7 s |

The rest of the data directory is the log, which had not reached its limit at 4,000 streams. A second run, at a load average of 80, had 146 and 635 MB, and rebuilds of 12.2 and 11.1 s.
The index grows by 104 bytes per archived name of 40 bytes. A cold read takes 8 to 15 ms at the median. A cold conversation of 50 turns needs at most five object reads, which `TieringTest` asserts.

| Saltgrove at 30,700 appends/s | CPU per append |
| --- | --- |
| No object store | 59 µs |
| Backup and tiering, with an age of 20 s | 85 and 93 µs |

The target of 1.1 times is missed at that age, at which every active stream is offloaded repeatedly. The deletion of rows took 7% of the CPU, the sweep 5%, packing 2% and the log's upload 2%.
Since then rows are deleted without reading them, and small active streams wait for 10 minutes. Two clusters then ran side by side at 19,400 appends/s, one without a store:

| The other cluster | CPU per append | Steady commit p99 | Unexplained elections |
| --- | --- | --- | --- |
| Backup only | 84 against 75 µs | 45 against 40 ms | 1 against 0 |
| Tiering | 109 against 84 µs | 170 against 55 ms | 10 against 0 |
| Tiering, repeated | 98 against 71 µs | 51 against 34 ms | 0 against 0 |

All runs missed latency limits with and without a store, and the generator's lag made both with tiering invalid. The cause of the elections was not examined.

The first of those runs had 5.2 million appends and 240,000 preloaded streams. It wrote 687 MB of log in 301 objects, 485 MB of records in 191, and 237 MB of bases in 84. It had made 1,312 reads after 4.4 million appends.
The [manual's costs](../docs/tiering.md#cost) divide these by the appends alone. Amazon S3 was never used; the S3 client ran against SeaweedFS.

## The log, and the CPU

The directory had doubled at ten times the history because of the log, which shrank only after a whole age without writes, and the runs paused for less. A busy log now also releases the entries that are older than the age.
The same workload with an age of 15 s, so that its pause of 35 s exceeds the age, and the two sizes side by side on four CPUs each:

| Closed streams of 64 KB, and 1,000 recent ones | 4,000 | 40,000 | Ratio |
| --- | --- | --- | --- |
| `store/` | 51 MB | 56 MB | 1.10 |
| Whole data directory | 148 MB | 153 MB | 1.03 |
| Rebuild of a node, three times | 3.8 to 4.5 s | 3.2 to 3.3 s | 0.8 |
| New node with three splits and their moves | 13.9 s | 13.2 s | 0.95 |

The copies take 0.6 s of a rebuild, and the start of the process most of the rest. So the earlier ratio of 1.6 was probably the host's load. The three replicas log a split within 15 ms of each other at both sizes.

We had suspected the second upload, the checksums and the S3 client. A profile of one node showed that the cost follows the streams, not the bytes. Saltgrove at scale 0.05 has 150,000 streams with one record, which all leave at once with an age of 20 s.

| Cost | Share of a node's CPU without a store | Change |
| --- | --- | --- |
| Two new RocksDB iterators per offloaded stream, on each replica | 15% | One iterator per write. It falls back to a bounded scan after 64 tombstones, so a mass delete cannot slow it |
| Sweeps over unchanged rows | 6% | 1,000 rows a second instead of 4,000 |
| A Zstandard context per block of a record object | Up to 2% | Reused |
| The S3 client, with signatures and checksums | 4%, mostly per request | None |

The changes were not timed one by one. Afterwards three clusters ran side by side, on six CPUs each, at 19,400 appends/s with SeaweedFS over HTTP. The table has the nodes' CPU seconds in 160 s, after 60 s of warm-up.

| Cluster | CPU | Ratio | Best and worst 20 s |
| --- | --- | --- | --- |
| No object store | 421 | | |
| Backup | 447 | 1.06 | 1.01, 1.26 |
| Backup, and tiering at an age of 20 s | 525 | 1.25 | 1.11, 1.51 |

The worst window has the bases of all shards, and a profiler on one node of each cluster. Tiering still misses 1.1: it also compacts segments and the index, whose rows die in another order than they were written.
A second pair, at 46,000 appends/s on nine CPUs each, took 823 s with the backup and 766 s without, or 1.07 times. Both sessions ran on a busy host, at over 100 µs per append; the ratio is higher if the rest of a node is faster.
An age of hours should free whole segments, but was not measured.
