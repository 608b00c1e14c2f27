# A restore founds a new cluster

## Problem

A restored cluster continued under its old id, so it and the nodes with later data were two histories of the same Raft groups. Restore ids, history
checksums and a map merge at the first start tried to tell them apart, and each fix left a case: a restored node that starts late, a volume snapshot, eight
restarts. Clients had no protection. Offsets and incarnations were issued again, so a saved token returned other records, and a stream could end
with `completed` although commits were missing.

## The identity

| Option | Verdict |
| --- | --- |
| Derive the id from the old id and the options, as `cluster relocate` did | Two restores of one backup get one id, which is the same bug |
| The first command draws an id, and the operator passes it to the others | No protocol, but a runbook that stores the id repeats it, and no node sees the merged map |
| Hash a random value of every node | No founder, but each node must ask all others |
| The lowest member collects all maps, proposes a random id, and founds once all have stored it | Chosen. A fresh founding uses the same stored proposal |

Waiting for all members, not a majority, matters for snapshots of different ages: the latest map then names every shard's latest voters from the start, and no
directory can enter later. The cluster keeps no list of admitted directories, because a node that has not stored the id does not ask to join.

The id also carries the token audience and the id of the latest lossy restore. A node that joins later may lead a shard that has not logged that restore, and
the cluster id is the one value that it cannot lack. Keeping the audience at unchanged addresses keeps tokens valid in a disaster.

File stamps now stay those of the directory's first cluster. Restamping at the next start was the cause of
[an unusable directory](bugs/relocation-after-failed-start.md).

## What clients see

The first design shifted the incarnation of every stream, stored each stream's old incarnation and end offset at its next write, and sent a `gap`
event. Stock clients ignore such an event, so an open stream has to end. Once it ends, it gets no further records, and its old tokens need no
translation: up to the end they are right, and beyond it they get 410. Only a prepared attempt can still add records, at offsets where the lost history may have others.
So only those streams change their visible incarnation. New streams avoid the lost incarnations by a random skip of 2^32 to 2^40, which a token's 53 bits allow over 8,000 times.

That left streams which the backup lacks. Their running workflows would recreate them without the first commits, and complete them. No state of the shard
can show that, so an `open` and a seed state when their chain started. One from before the restore gets an empty stream that ends with `data-lost`. This
also marks chains that had written nothing, which costs a reader a false warning. The writers continue in a generation whose name has the loss's random skip,
so a continuation that a second restore loses is not silently recreated either. A conversation cannot end, so it gets a notice and a new incarnation.

| Closing 3 million streams | Verdict |
| --- | --- |
| In the entry itself | Every replica loads every stream before the shard serves |
| Only at each stream's first request | Listings show stale streams as open for ever, and retention never starts |
| At the first request, and by a sweep of 512 streams per tick that logs its progress | Chosen. The entry has a constant size, and loads no stream |

A stream needs no flag: it is stale exactly if it has not ended and its incarnation precedes the skip.

## Checks

Every third seed of the simulation also restores a second cluster once or twice, from simultaneous or staggered snapshots, under faults and beside nodes with later data.
It requires that no position ever has two records, that each token gets its records or 410, and that a stream which lacks a completed attempt has ended with `data-lost`.
It showed one limit: a node that joined so shortly before a snapshot that no other saved map has it is not awaited. It is told to start empty.
One seed in 10,000 showed that such a node could hold replicas: only a group's leader stored a learner's address first, and that leader had no snapshot. A majority of the voters now stores it.
