# Losses on a majority of the disks

## Problem

[The first rule](damaged-directories.md#a-damaged-majority) waited for an operator only if a majority reported a loss and one log was
damaged. At `3f950d33`, four scripts of `LostLogTest` read one record where two or thirty were acknowledged. They use two empty disks, or
an old disk and a damaged one, beside a lagging replica.

The report was also wrong in both directions. It lived in memory, so a restart during the recovery ended it. And it lasted until every
group of the starting map had recovered, which never happens if one of them moves away. In seed 611038, a node that had been damaged
four seconds earlier therefore reported a loss for the child of a split that it had merely missed.

## Remembering the loss

| Option | Verdict |
| --- | --- |
| The asking replica treats every voter without a log as lost | A voter that skipped a split by a snapshot has no log of the child, so one damaged disk would need an operator |
| A flag in each group's snapshot marker | Cannot cover a child that the node's map does not have yet |
| A file for the node, with the groups that have recovered | Chosen. It costs one file replacement per recovered group, and only after a loss |

## Whose losses count

The first guess was a majority of the voters in the best log. But the lost nodes may have changed the membership among themselves. Of
voters A, B, C and D, the two nodes A and D can commit the removal of B. Of voters A and B, node A and the learner D can commit the promotion
of D. The rule therefore also counts a quorum of any next membership. `RecoveryModelTest` has a counterexample for the first guess in both
scenarios, and none for the final rule, with any number of erased disks.

Counting every removal was too strict. Two of 1,500 seeds waited after two losses with a replication factor of 5, during a move that had
left four voters. A leader now refuses to go below the replication factor minus one, and the rule relies on that.

## What a damaged log proves

| The group waits if the best log is behind | Verdict |
| --- | --- |
| The damaged log's last entry | A leader usually has an entry that nobody received, so a power loss with one bad block would need an operator |
| Its last checkpoint, or its last entry minus 65 | Chosen. A leader has at most 64 uncommitted proposals and one membership entry |
| The applied index in the quarantined store | Not built. It would narrow the 65 entries after a write batch, but opening RocksDB changes the files that a salvage needs |
| A commit index in every log block | Not built. It adds work to each round, and still misses the last commit |

## What cannot be detected

The [fault model](../docs/guarantees.md#fault-model) pairs each remaining loss with a harmless history that leaves the same bytes on the
reachable nodes. These options would narrow those cases, but close none:

| Option | Why not |
| --- | --- |
| Sync `wal.end` before each acknowledgement | It must follow the log's fsync, or it would call a torn write a loss. Every commit would wait for two fsyncs in a row, and a restore of both files would still go unnoticed |
| Promote a learner only once every remaining voter knows of it | Stops drains beside a failed voter. Two moves, of which the first replaces that voter, lead to the same state |
| An erased node merges the maps of all nodes before it answers | It must either wait for every node of the cluster, or time out and miss the one that knows of the move |

In the case with a move, the new voter still has the lost writes when it returns. It used to discard them with a warning, or delete its replica
as a removed member. Both paths now keep the replica and log an error, unless the terms show a forced recovery.

The first version also reported a conflict at an index that was only applied. Seed 2010307 showed that this proves nothing: an old log with
uncommitted entries can lie beside a newer store. Such a replica is still discarded. After a crash, the check therefore covers only the commits
up to the last checkpoint, which follows every membership change.

## A suspended voter still cannot replace a second one

We looked again for a way to remove [that cost](voter-suspension.md#the-cost-is-unavoidable-without-clocks). Let A be suspended and B
fail. If C has not restarted, it knows that it has forgotten nothing, so it seemed able to reinstate A alone. That is safe at that moment, but
not later: C can return with an older disk and reach only B, which still holds the suspension. B would have to refuse, and so would refuse
every restart beside a dead A, which is what suspension exists for. The two scripts that need A to replace B keep suspension disabled.

## Details as of 0.4.0

- A copy's map may be old, so the loss also covers every other group, until its leader confirms that the node is no member. A voter that joined as a learner, but whose log does not name it, counts as lost too.
- A group's *generation* counts the changes of its voters, and each replica keeps the log positions around the latest 64 skips of terms. It installs no snapshot, and is not deleted, if the group's positions contradict its own.
