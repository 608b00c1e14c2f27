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

A row that no replica has comes from the backup. Its log objects are not indexed by stream, so the node restores the whole shard to a temporary store, which then answers like a peer. The backup's commit history takes the place of the common term.
Without a backup, the node [tries its own log](bugs/read-of-lost-record.md). It stops only once a copy needs the row, and a rebuild finds the files in quarantine.

## The index and the log

Any other damage quarantined the log and the store together, so that the node counted as lost in every shard. But only a lost *log entry* can lose a commit.

| Damage | Choice |
| --- | --- |
| The index, with an intact log | Only the store goes to quarantine. That is the existing case of a deleted `store/`, so recovery needs no new rule. The node still copies all its replicas, because they share the index |
| A log segment whose entries the store has | The log starts after it, as after an ordinary release. Each segment repeats every group's term, vote and marker |
| Entries after the last checkpoint, or the last segment | Unchanged. One block has entries of all busy shards, and the group id in a record that fails its checksum proves nothing, so a loss per shard would mostly be a loss of all. The remedy is to fetch single entries from peers by index and term, which was not built |

A new segment at each graceful stop would make all damage to a stopped node's log harmless. It was left out because the restarted node would then write to a file that is not preallocated.

## Limits

The index and the log are not scrubbed. Damage to a segment's last 8 bytes counts as damage to the index. Scrubbing checks checksums, so only a read finds a valid block at a wrong address.
A trim deletes a damaged commit row without knowing its chunks, which remain until the stream is deleted.

**Tests.** `RecordDamageTest` flips a bit about every 500 bytes of one node's record files after a simulated run, and compares all replicas after the scrub. `DamagedDirectoryTest` has the cases on real files.
