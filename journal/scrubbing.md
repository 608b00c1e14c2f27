# Scrubbing, and the repair of single rows

## Problem

Nothing read old records until a rebuild did, when redundancy was already reduced. One flipped bit then stopped the source and quarantined all its replicas, and
[two such nodes](bugs/damage-in-different-shards.md) stopped shards that had two intact copies of every record.

## Options

Only the chosen one was built.

| Option | Assessment |
| --- | --- |
| Discard the shard's state, and copy a snapshot | Deletes an almost intact copy before the source is known to be better. With damage in two remaining replicas, neither can be the source |
| Copy the block from a peer | Replicas cut their batches, rows and blocks differently |
| Replace all rows of the stream while both replicas' states are equal | A stream that is always written never qualifies |
| Let a peer assemble the row's records under the same key | Chosen. It needs no common index, and discards nothing |

## Decision

A row's key and its predecessor's give its records. A commit row also holds the end of each attempt, so a second request names where the local chunks end. The peer reads those records from whichever rows it has them in.
If it has only a suffix, it has applied a trim, and the local store must reach the peer's index first. Both replicas must take part in the same term, because an undeclared restore can reuse keys.

A damaged header hides the later blocks of its file. So the node finds that file's rows through the index, moves the intact ones, and deletes the file once the others are repaired or deleted. A snapshot's scan does
the same for one range, and waits for a repair, so a copy completes from two sources that are both damaged.

A row that no replica has stops the node only once a reader needs its file. A rebuild then finds the files in quarantine, as before, and can use the log or the backup.

## Limits

The index and the log are not scrubbed, and their damage still quarantines the node, as does that of a segment's last 8 bytes. Scrubbing checks checksums, so only a read finds a valid block at a wrong address.
No repair uses the object store. A trim deletes a damaged commit row without knowing its chunks, which remain until the stream is deleted.

**Tests.** `RecordDamageTest` flips a bit about every 500 bytes of one node's record files after a simulated run, and compares all replicas after the scrub. `DamagedDirectoryTest` has the cases on real files.
