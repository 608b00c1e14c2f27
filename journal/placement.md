# Placement

## Problem

Replicas need distinct machines, distinct zones and even load. Each machine should also share data with few others:
that bounds its connections and heartbeats, and the number of machine triples whose loss destroys a shard. The work for
one change must not depend on the cluster's size.

## Options

| Option | Outcome |
| --- | --- |
| Least loaded machines anywhere | Not built. Up to 36 peer machines with 3 nodes each, and about one copyset per shard |
| Greedy, with a limit of 10 peers per machine | Not built. At 11 machines every machine can be at its limit, and the twelfth gets nothing |
| Fixed cells of 6 to 11 machines | Not built. Cells must divide as the cluster grows, and 54 shards over the 84 triples of a cell share few copysets |
| A ring, with each shard inside 6 consecutive machines | Chosen. At most 10 peers by construction, and every search is local |

Each zone numbers its machines, and the bit-reversed number is the ring position. Zones alternate, and new machines
land between old ones.

The planner declares only the final placement. It converges in memory first, so a replica that the search moves twice
is copied once, and the controller tracks no moves in flight. Receiving nodes do the throttling.

Balancing lowers the sum of squared loads with three steps: a chain of equal-weight moves, an exchange of a heavy
shard for a light one, and the relocation of a whole shard to a distant part of the ring.

## Measurements

The planner alone, with plans fulfilled at once and one zone. Loads are the highest over the mean. These predate the
three-node exchange below.

| Change | Replica load | Leader load | Copysets | Most peers | Replicas copied |
| --- | --- | --- | --- | --- | --- |
| 24 to 48 machines | 1.00 | 1.00 | 47 | 6 | 81 |
| Found 1,000 machines with 3 nodes each | 1.00 | 1.00 | 1,000 | 6 | 0 |
| Add 100 | 1.10 | 1.10 | 1,830 | 10 | 2,040 |
| Lose about 50 | 1.10 | 1.37 | 2,584 | 10 | 3,471 |

## What failed

- With exchanges between two nodes only, growth by single machines reached a leader load of 1.63. A node with two whole
  shards had only neighbors with two halves. Letting the partner pass a half on to a third node brought it under 1.51.
- The first version of that step allowed the partner itself as the third node, and the search never ended.

## Copies and leader load

Losing 50 machines copied nearly four times the lost replicas, because balancing accepted any gain. It happened only
after growth: with whole and half shards, there is nearly always some small gain. Leader load was up to 1.5 times the
mean. That was no fault of the search: with two equal shards per node, whoever leads a third has 50% more.

The planner alone again, on 1,000 machines with 3 nodes each that grow by 100 and then lose 50 with about 920 replicas:

| Replicas move outside this distance from the mean | Copies | Replica load |
| --- | --- | --- |
| 0, as before | 3,416 | 1.05 |
| 12% | 2,893 | 1.05 |
| 15%, chosen | 1,151 | 1.14 |

The step between 12 and 15% is one half shard in this layout, so other layouts may copy more. On 1,000 real machines,
about 1,000 snapshots replaced 901 replicas.

For leaders, four shards per node everywhere would bound the load at 1.25, but double all metadata and halve each log
entry's batch. It was not built. Instead an overloaded leader splits one shard. Growth from 3 to 48 machines, one at a
time, in three layouts:

| A node splits above | Highest leader load | Average over the sizes | Most shards per node | Shards after 1,000 machines lose 50 |
| --- | --- | --- | --- | --- |
| Never | 1.50 | 1.20 to 1.26 | 2.0 | 6,000 |
| 1.2 times the mean, chosen | 1.25 | 1.13 | 2.9 | 6,327 |
| 1.15 | 1.20 | 1.10 | 3.7 | 8,591 |
| 1.15, its heaviest shard instead of its lightest | 1.20 | 1.10 | 3.9 | 9,106 |

A run on 100 machines showed a second wave of moves after each repair. The controller's new voter had replaced its
dead leader at the head of the voter list, and took over. It then counted the dead nodes as part of the ring again, and
pulled the repaired shards back into their windows. A survivor now stays the leader, and a new leader treats a down node
without replicas as expired.

## Open

- Reusing a copyset is only a tie-break, so their number drifts upward: 1,000 at the founding, 1,864 after the growth
  and the loss above.
- Balancing ignores the bytes that a move copies.
