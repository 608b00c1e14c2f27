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
