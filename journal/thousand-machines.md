# 1,000 machines

## Questions

One host runs at most 120 nodes, on saturated CPUs. Only separate machines can answer these:

1. Do 3,000 nodes with TLS, tokens and a backup found a cluster with 0.4.0, upgrade and finalize?
2. Does a feed page of 6,000 shards become `upToDate`, and what does one consumer cost its node?
3. Does the checked load hold through the loss and repair of 5% of the machines?
4. Does an idle node's CPU rise with the cluster's size, and do its unused connections close after a repair?

## Method

A machine is one core with three nodes, which have tokens and the JVM options for one core. One SeaweedFS server was the object store. Beside `many-machines.toml`, at 1,200 appends/s
for each generator, a separate client appended 40 numbered records per second through random nodes, followed the feed, and compared both with its acknowledgements at the end. Each figure is from one run.

No more than 500 VMs were available, so the large run had 480 two-core VMs. Each was two machines of one zone, pinned to a core each. The VMs lost 8 to 10% of their CPU to steal on average, and single ones 60%.
The large run and the one on 96 VMs used `2502be9e` and `64f80590`.

## Results

| | 96 machines, TLS | 960 machines, no TLS |
| --- | --- | --- |
| Founding by 0.4.0 | 71 s | About 230 s until settled. With TLS, [none](bugs/joins-overload-founder.md) after 260 s |
| Restart of a zone with this version | 25 to 46 s for a VM | Median 31 s. One VM took over 100 s |
| `finalize` | 16 s | 15 s, after that VM's removal. Three earlier tries named only its nodes |
| Pages with `upToDate`, from a node of 0.4.0; of this version | 15 of 210; 759 of 807 | 0 of 150; 110 of 197, through all faults |
| Duration of such a page; its cursor | 0.3 to 0.9 s; 2.5 KB | 2 to 4 s; 24 KB |
| The consumer's node | 0.18 cores, 365 sockets | 0.30 cores, 2,846 sockets, 318 MB |
| From the loss of 5% until the repair | [195 s](bugs/repair-delay-restarts.md) | 160 s, except for four shards that also had that VM |
| Records that the client and the feed agreed on | 23,014 of 23,014 | 37,257 of 37,257 |
| Violations in the generators' checkers | 0 in the one that was read to its end | 0 in all 17 |
| A node without clients | Not measured | 2.8% of a core, 231 MB, 25 sockets and at most 58 |

An idle node's CPU does not rise with the cluster's size, and its unused connections close. The repair changed about 1,640 plans for 870 lost replicas, because it also balances.

**Neither run measures latency.** Every generator's run was invalid, with a scheduling lag of 45 ms to 20 s in the warm-up, and missed 500 ms. The best one had 328 ms in steady time and 1,417 ms in its worst window.

The first checker reported 105 wrong streams in the small run. It had read only one page of each.

## The founding with TLS

The founding with TLS failed, so one more question follows: does it finish with the fix? That needs 2,880 processes, but only the seeds need machines of their own.
Three one-core VMs were the seeds, and 40 six-core VMs ran 72 nodes each. The cluster formed after 13 minutes, as the test's model predicts. Those VMs were then saturated, so it did not settle, and
`finalize` has not run with TLS on more than 288 nodes.

## The simulation

`simulate-scale --machines 1000` filled 24 GiB, because every simulated node held its own copy of each record. `ClusterMap` now interns them. The run finishes with at most 15 GB after a young collection, and no full collection for lack of space.

## Open

- A new feed cursor needs an answer from every shard in one request. Beside one faulty VM, that took 2 minutes.
- `cluster rebuild` without lost nodes gave no answer in 95 s. The cause is untraced; the backup's catalog was then still read one shard at a time.
- Two feed pages took about 30 s. During one, the node was warming up its leader's code on its saturated core.
- A restarted node reports its recovery only after 2 s for every 100 nodes, so the status showed thousands of under-replicated shards for a minute after each zone.
- `cluster status` counts every shard as under-replicated while the controller does not answer.
- Not run: `backup verify` and a restore at this size, nginx, sets of streams and tiering.
