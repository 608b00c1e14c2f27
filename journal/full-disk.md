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

## Limits

The planner knows no sizes, so a move can fill its target; it then redirects the move. A paused replica that restarts or is needed again may
lack the space to catch up.
