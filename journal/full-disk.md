# One full disk

## Problem

With 900 MB free on one of five nodes, six of ten shards refused records for as long as that lasted. The rule in
[overload control](overload-control.md) was that every voter must store every entry, so any full voter stopped its shards. Nothing
was logged and nothing moved.

## Options

| Option | Assessment |
| --- | --- |
| Ignore a full minority | The node writes until its disk has no byte left, and exits |
| The leader withholds entries | Not built. The follower falls behind the retained log and then copies a snapshot, which needs more space |
| The follower ignores the appends that its leader marks as optional | Chosen. To Raft that is message loss, and the replica still votes and answers recovery probes |
| Stop following at the first threshold, 1 GiB | Gives up a copy although the space may last for days. A second threshold, 512 MiB, leaves time for a move |
| Drain the node | If all five disks are nearly full, the other four each grow by a quarter, and all fill |
| Move one replica at a time while the node is full | Chosen. It copies only as much as the node lacks |

## Details that mattered

- A move frees space, so the balancer would move the replica back. The node therefore stays `LOW` until it has twice the size of
  the replicas that left. It forgets those sizes at a restart, which can cost one more round of moves.
- The first version stayed `FULL` forever after its last replica had left, because the timer that polls the disk stopped with that
  replica. That timer also frees deleted segments.
- The disk state is not in the cluster map, so no stored format changed. A full node repeats its report every 5 s instead.
- A full node gives leadership away but still campaigns. If all disks are full, a leader must commit the deletes.
- At first the follower decided by itself to pause, whenever the other voters' nodes were alive. But a live voter may be rebuilding or
  suspended, and the shard then had no quorum even for reads. Only the leader knows who acknowledges. It now marks appends as
  optional under the same condition under which it admits records.

## A failed write is a state

Margins did not converge. A large one [refused backlogs that fit](bugs/catch-up-margins.md), and a small one let an [index compaction](bugs/index-compaction-space.md) or
[mass deletes](bugs/mass-delete-space.md) end the process. Every estimate had to be right, because its error was fatal. So the error is now survivable, and the margin that grew with the backlog is gone.

| Question | Options | Choice |
| --- | --- | --- |
| How does a node continue after ENOSPC? | Retry the write, which needs a resume in RocksJava and an answer for a failed fsync. Or stop and reopen everything | Reopen, in the same process. That is the crash recovery that the simulation already tests |
| Where does the space for that come from? | A file on every node costs 256 MiB of writes per first start, since Java has no `fallocate` | A reserve that is written only below 4 GiB. A disk that fills before that waits for an operator, with the process alive |
| Which compactions may run? | Refusing all whose input does not fit made the index grow, because deletes leave little output | All, until one write has failed. Then RocksDB's `SstFileManager` postpones them, and level 0 stalls no write |
| How large is an unflushed memtable? | Its size includes overwritten rows | Flush it, once it exceeds a quarter of the free space and still fits |

A failed write of a segment used to be the process's last. Now other threads run for a moment, and a later write could have indexed its bytes, so the store refuses all further changes.

On a tmpfs of 3 GiB, one node held 60,000 streams with names of 1,000 bytes, and another file left 81 MiB. The deletes of 59,000 still filled that, so pacing alone is no fix. The node released its reserve,
was running again after 1.3 s, and finished all deletes in 37 s. With the last byte taken, it then waited and answered `/healthz`. It served the checked streams correctly within 3 s after the file was removed.

## One disk for all nodes

A [benchmark run](half-load-faults.md#the-whole-schedule-at-a326a130) stopped committing and could not read back its streams. To test the guess of a full disk, six nodes at scale 0.03 shared a tmpfs, on which
another file took 25 MiB/s until nothing was left, during a power loss and a pause. That gave the same symptoms, and showed a bug: five nodes exited. The benchmark's disk defers
unsynced writes until a file is closed, as NFS does. Stopping the failed server thus failed too, and left the index locked.

The supervisor now expects that failure, and the store closes all its parts. In a second run, at scale 0.015, no node exited. The shards took no records while the disk was full, resumed once the file was deleted, and all streams were read back without a violation.

## Limits

The planner knows no sizes, so a move can fill its target; it then redirects the move. A paused replica that restarts or is needed again may
lack the space to catch up.
No commit is possible without a majority that stores the log, so a shard still waits for a replica whose backlog is larger than its disk's free space. The simulation injects no ENOSPC.

## Details as of 0.4.0

- A snapshot that waits for space is closed after 2 to 15 s, so that its source can free deleted records. It starts again once it fits, or after 30 s.
- A full node shortens its log to half of the space that it could use, and answers `OVERLOADED` to deletes and trims that would take over a sixteenth of the free space within 100 ms.
- After a write without space, a node postpones the compactions of its index that may not fit.
- A group without a majority cannot checkpoint its uncommitted entries. Once they leave the retained log, the node appends them again, so that it can delete the old segments. The log can take about three times the size of those entries. More than 64 MiB are copied only if 1 GiB of the disk stays free. A smaller copy waits unless it takes less than half of the remaining space.
