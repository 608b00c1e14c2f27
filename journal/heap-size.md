# The size of a node's heap

## Problem

After loading three million streams, a node had 80 MiB of live heap and 7 GB resident. The soft heap limit was 20 s of
allocation, between 2 and 8 GiB, and ZGC returned unused memory only after five minutes.

An idle node was worse than its resident size showed. ZGC commits its initial heap, 1/64 of the machine's memory, in a
shared memory file, and pages that are not yet touched appear in no process's RSS. On a 125 GiB machine that file held
2,016 MiB, while `RssShmem` was 76 MiB. With `InitialHeapSize=32m` it holds 40 to 100 MiB.

## Steps

Single runs on a shared machine.

| Commit | Policy | What happened |
| --- | --- | --- |
| `c974980` | Retained data plus 20 s of allocation, at least 128 MiB; at most 4 GiB. Uncommit after 45 s | The peak was 4.6 GiB, and 1.0 GiB five minutes later. Under ingest a cycle of 1 to 2 s ran every 11 to 15 s |
| `be6ce75` | The interval is 100 times the latest cycle's duration, from 15 to 60 s | At Saltgrove 0.1 the next cycle came after 49 s |
| Not committed | No proactive cycles; 80 MiB of headroom keeps an idle node small | ZGC collected after every 2 MiB. It probably overestimates the rate from single pages |
| `14f7b1b` | No proactive cycles; 384 MiB of headroom; under light load the node starts its own cycles | An idle node holds 105 to 160 MiB. A cycle of 2 to 4 s still fell into the first load |
| `7360d04` | A limit of 32 MiB for the first 300 ms | That cycle was ZGC's third warm-up cycle, at 30% of the limit. All three now take 0.25 s at the start |

An idle node then kept 90 to 110 MiB of heap after a burst, because it allocated too little to start another cycle. It now
collects every two minutes.

## What it costs

- The heap grows on the event loops, at [about 0.9 ms per MiB](jit-warm-up.md#second-attempt). Before, half of that was paid
  at the start for the first 2 GiB.
- Longer intervals take more memory. `retry-storm.toml` reaches the limit of 4 GiB, where it took 3 GB per node.
- The last two commits remove 0.4 cores of collection from ingest's warm-up, but the effect on its backlog is within the
  noise. At 400,000 appends/s the worst window was 0.9 to 5.1 s in five runs with that cycle, and 1.0 to 4.1 s in four without.

A fixed limit of 1.2 GB lost: at 400,000 appends/s the collectors of three nodes took up to 1.5 cores.

## A larger heap under ingest

At 900,000 appends/s a node allocates 350 MB/s. ZGC starts a cycle at 2.5 to 3.4 GB of the 4 GiB, every 4 to 8 s. `b37519d` raised the
limit to 6 GiB for such rates, and `2d16388` removed that. These are single runs on a shared machine, each after a
[ramp](find-max.md) at half the rate.

| Limit | Appends/s | Cycles | Worst commit p99 in the warm-up | First measured window |
| --- | --- | --- | --- | --- |
| 8 GiB | 850,000 | Every 16 s | 7.1 s | 9.8 s |
| 6 GiB | 900,000 | Every 11 s | 4.5 s | 5.8 s |
| 4 GiB | 900,000 | Every 5 to 8 s | 4.3 s | 2.4 s |
| 6 GiB, [separated loops](saturated-node.md) | 850,000 | | 6.6 s | 3.8 s |
| 4 GiB, separated loops | 850,000 | | 0.4 s | 0.2 s |

Only the last two rows are nearly the same code. A larger heap is still growing when the load rises. A cycle runs mostly on the other
CPU, but growth runs on the loops. In one run it took the kernel's share to 2.9 cores, and the rate to 376,000 appends/s.

## Huge pages ahead of the heap

`b7c04be` had a thread map the 64 MiB after the committed part of ZGC's memory file, and call `MADV_COLLAPSE` on it. Unlike
[the earlier attempt](jit-warm-up.md#second-attempt), that copies nothing. `38762c2` removed it. In a C program:

| Pages | Preparing, ms per MiB | First use, ms per MiB |
| --- | --- | --- |
| Small | | 0.9 to 1.3 |
| Huge, best run, just after another process freed its memory | 0.3 | 0.05 |
| Huge, all other runs | 2.4 to 4.3 | 0.05 |

The VM apparently returns free huge pages to its host. On a cold start at 750,000 appends/s the threads took a core in total, covered a
third of the heap, and the backlog reached 11.6 s instead of 8.2 s. The committed version skips ahead after an expensive page, and so
did nothing here. It is untested on a machine whose free memory is cheap, where it could save most of the cost of growth.

## Resident memory of release 0.1.0

| State of a node | Heap and native memory |
| --- | --- |
| `soak.toml` at scale 0.1 | 0.7 GiB |
| Loading three million streams | 4.7 GiB |
| Five minutes later, at 5,000 appends/s | 0.9 to 1.2 GiB |
| Idle, six minutes after a peak of 1.8 GiB | 210 to 220 MiB |

These are `RssAnon` plus `RssShmem` of `/proc/PID/status`, on JDK 25. They were measured with release 0.1.0, which used ZGC and
lowered the soft limit under light loads.
