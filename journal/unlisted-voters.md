# A voter that no map names

## Problem

In seed 715459, node 5 became a voter 40 ms before all nodes lost power, and no map with that descriptor had been saved. Node 5 then
returned with an old disk. It starts the replicas that its store or its map names, so it started none. Another voter was suspended, so the
group needed node 5 for an election, and only a leader publishes descriptors. The shard stayed unavailable.

A map is saved 100 ms plus 5 ms per record after a change, so the window grows with the cluster.

## Options

| Option | Verdict |
| --- | --- |
| Save the descriptor before a promotion | The first guess. The leader's disk may be lost too, so a majority would rewrite its whole map for each move. Correctness would also rest on a file that a node may fetch again from any peer |
| Any replica publishes its membership | A descriptor's version has one writer, the leader of its term |
| Start a replica on receiving a vote request | The request has no hash range. The map's range may predate a split, and overlap the node's replica of the child |
| A replica without a leader sends its own descriptor to each voter that the map omits | Chosen. It sends nothing while the map agrees with the log |

Starting a replica is always safe, because it recovers first. A sender with an old log could make a former member copy a shard for nothing, so
the receiver first asks for a leader, and ignores the request if one answers.

`MoveTest` scripts the case with and without a split. Both variants had no leader at `3f950d33`.
