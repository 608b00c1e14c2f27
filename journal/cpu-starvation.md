# A node that is starved of CPU

## Problem

A leader whose CPUs other processes had taken delayed commits by 5.8 s. Its watchdog hides a stall for 1 s, and it sheds one shard every 3 s,
because a high utilization alone may be a burst. It should lose its leaderships and readers within 1 s.

## Choice

A node is starved if its shard loop spends over half of 300 ms in Linux's run queue, while the process gets under 0.6 CPUs. Its own load would have
used CPU time. It resigns only for a voter that is not starved itself, so nothing moves on a host that is busy as a whole.

## Runs

Saltgrove ran at scale 0.12 on three nodes with two CPUs each, on a shared host. One machine got eight busy processes per CPU for 10 s.

| Version | Until other nodes led both shards, s | Worst window p99, s |
| --- | --- | --- |
| Busy time against CPU time, only on the shard loop | 1.6, by an election | 3.1 in the progress lines; the generator failed later |
| The same with a watchdog that stops after 250 ms | 0.5 | 2.2 |
| Run-queue time (`cf6dbef1`) | 1.6 | 3.1, invalid |
| The same, but the node keeps its tails (`7159250e`) | 10.8 | 12.7 |
| Tails end once their loop is 150 ms late | Not timed; about 10 in the last run | 2.1, 2.2, 2.1; 10.5 beside a test cluster |
| A resignation instead of a transfer | 0.7; in the other run the node was elected again | 2.0, 2.9 |
| **A resignation that names the successor** | 0.7, 0.5 | 2.0, 1.9 |

- Busy time cannot distinguish a starved loop from a blocked one, which must keep its leadership for 1 s.
- Ending tails on starvation alone failed `BoundedMemoryTest` on a busy host, where the node still served them.
- We first blamed the 12.7 s on the kept tails. The log showed that the leaderships had stayed. The probable cause is that a transfer needs
  replies within 250 ms, which a starved loop reads too late.

The resignation first came at the next tick, and so failed the plain appends in flight. The rolling upgrade test met that in two of three runs on an
oversubscribed host. The leader now stops appending, and resigns once its log has committed. The wait has no timeout, because a successor would need the same quorum. The runs above were not repeated.

**The readers miss the aim of 1 s.** The starved node itself has to end their 6,000 responses.
