# Foreign and damaged data directories

## Problem

An audit of `6dd22e6` gave one node another cluster's `store/`, and the healthy nodes installed its snapshots. One flipped bit in
each of three logs made all three nodes delete all their files. A single node with a truncated log reported ready.

## Ownership

| Option | Verdict |
| --- | --- |
| One marker file in `store/` and one beside the log | Misses a single foreign segment, and a copy that merges two directories |
| A new log record with the owner and the salts of earlier segments | Works, but released segments are proven only indirectly |
| A stamp in every segment | Chosen |

Both segment formats had room, so stamping a released directory copies nothing. A log header repeated the position from the file
name, and the stamp replaced it. Each write to a record file ends in zero padding, whose last 8 bytes became the stamp; a released
file therefore reads as stamp 0. That stamp is read without its block's checksum, so a mismatch there counts as damage.

A relocated cluster gets a new id. With the old one, a copy whose `--join` list still named the original would spread its new
addresses into the running cluster. Upgrade and relocation share one mechanism: `node.json` names a previous stamp until the
next start has replaced it.

## Truncation

A log cannot prove its own length. A second fsync per commit would, and was rejected without a measurement because every commit
would wait for it. `wal.end` is [written after each fsync](bugs/log-end.md), and never synced. It is always at or below the durable
position, so it raises no false alarm. It misses a loss that is confined to the writes after its last surviving update.

RocksDB has the same gap: it accepts a truncated manifest, and deletes the tables that the rest does not name. `manifest.end` closes it.

## When damaged files may go

| Option | Verdict |
| --- | --- |
| Refuse to start | One bad block would need an operator |
| Keep the intact prefix, as an old disk | With three damaged logs the cluster would serve a shorter history silently |
| Delete once the node has recovered | Two damaged nodes can recover from a third that lagged, and then delete the only copies of a write |
| Never delete | Each incident keeps a copy of the node's data until someone looks |
| Delete once recovered, if no co-member has a quarantine | Chosen |

## A damaged majority

At first, two damaged replicas of three recovered from the third without an operator. With the third stopped during the last 30 of
60 acknowledged creates, those 30 streams got 404 while the status was healthy, and a later salvage could not restore them. With one
damaged log and one empty disk, the damaged node also deleted the only copy.

| A replica waits for an operator if | Verdict |
| --- | --- |
| A majority's nodes have a quarantine | Kept files would block every later cold start. Misses the empty disk |
| A majority knows nothing of the group | Also true of a new group, and of a split's child that one voter skipped and another lost |
| The same, and one of them is damaged | Built first. Simulation seed 37 stalled after one node's damage, beside a voter that had skipped a split |
| A majority reports a damaged or erased log, and one is damaged | Chosen. A node reports that for a group until it has recovered the group |

Some gaps remain. Two empty disks still recover from a lagging third, and lost the same 30 streams. An old disk beside a damaged
one cannot be detected. And a replica that restarts between its snapshot and the rest of its log no longer reports its loss.

## Salvage

Cutting the log at the first damage is not enough. The store is often ahead of that point, and the new leader's entries would
then get indexes that count as applied. The rebuilt log starts at each shard's applied index instead. After a crash the
store may hold nothing, so gaps are filled from the peers' logs by index and term. In `DamagedDirectoryTest`, eight flipped bits in
each of three logs lose none of 30 streams.

## Wrong guesses

- The first check of a single node's log against its store ran after recovery had removed the "torn tail". A test that hashes
  the files found that; all checks now precede the first change.
- The simulation first treated a corrupt log on an undamaged disk as a crash. The planted missing fsync then no longer produced
  the wrong answer that its test requires, so the simulation now discards the replicas as a real node does.
