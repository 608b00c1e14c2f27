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

## Open

- Losing 50 machines, which hold about 900 replicas, copies nearly four times that many: balancing accepts any gain,
  however small, and ignores the bytes that a move costs.
- Reusing a copyset is only a tie-break, so their number drifts upward with each change.
- With two shards per node, leaders are exactly even only at the founding size times a power of two.
