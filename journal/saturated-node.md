# The limits of a warm node under ingest

## Problem

Four times fenced Valkey is 960,000 appends/s on six cores. At `aafb3c0` a warm cluster acknowledged about 950,000 while it had a
backlog, but never cleared that backlog. Its shard loops took 2.5 of the 5.2 cores, and the profile was flat. Even after a
[ramp](find-max.md), 850,000 appends/s gave a commit p99 of many seconds.

Unless stated otherwise, each figure is one run on reserved CPUs of a busy shared machine, with unrelated changes between runs.
The checker reported no violation, but most runs were stopped before their read-back.

## Stalls

We first guessed that the attempt rate limiter overreacted. A count of each leader's refusals per second showed that it refused
nothing. Sampling every thread four times a second then found the last and largest cause.

| Commit | Finding | Change | Its own effect |
| --- | --- | --- | --- |
| `635d909` | A background turn ended after 32 tasks, however long the loop's iteration. Write batches fell behind until admission refused opens for memory | The task limit grows with the turn | Peak pending memory: 588 MiB, then 445. No more refusals for the node's memory |
| `074697e` | After 0.5 s of queueing a leader had 29 MiB of requests. 428 refusals cut the next second's opens from about 7,500 to 764 | A leader may use an eighth of the memory budget | Not measured separately |
| `49a8396` | Linux gave a busy collector or compaction thread a whole CPU, in spite of nice 10. The shard loop ran for 52% of the time and waited for 42%, beside the I/O loop | Above 65% of its CPUs, a node pins the two loops apart. Other threads use both | Steady windows at 850,000 appends/s: 428 to 762 ms, then 168 to 358 |
| `2d16388` | A [larger heap](heap-size.md#a-larger-heap-under-ingest), which we had just added, was still growing when the load rose | Removed | First window: 3.8 s, then 0.2 s |

An earlier trial of the same pinning showed nothing, probably because the first two stalls hid it.

## CPU per append

Shares are of one node's CPU samples.

| Commit | Change | Its own effect |
| --- | --- | --- |
| `cf072a9` | A checkpoint uses a busy shard's latest batch, where it had cut each batch in two; batches may be larger | Writes to RocksDB: 6.4%, then 3.5 to 4.7%. Capture: 3.0%, then 1.7 to 2.3%. The price is up to three times as much log to replay |
| `a89eabc` | [Prefix packing](prefix-packing.md) | 19% fewer record bytes. Log thread: 4.4%, then 3.2 to 3.7%. Packing takes 0.7% |
| `70e921c` | Prefetching through typed arrays, by kind of command | Within the noise. `ShardBenchmark`, side by side: 30 to 46 µs per attempt, then 32 to 40 |
| `feb5635` | Prefetching a stream's open changes | Within the noise |
| `786b919` | Fewer objects per open and commit | 8.1 KB per attempt in `ShardBenchmark`, then 7.3 |
| `e69bc40` | No reference count check on each Netty buffer access | Its calls were about 1%. The price is that a node no longer detects a use after release; in-process tests do |
| `2014d17` | The I/O loop checks the JSON of merged appends | Moves 2.8% off the shard loop |

`ShardBenchmark` takes 11 µs per attempt with 1,000 streams and 30 to 40 µs with 100,000, so two thirds of the loop is still memory
latency.

## What failed

| Attempt | Result |
| --- | --- |
| Pending bytes borrow the cache's unused budget | Unneeded once capture kept up |
| `MaxTenuringThreshold=1` | Collector at 0.4 to 0.9 cores, as before, with more major cycles |
| `ZAllocationSpikeTolerance=0.5` | Cycles start about 0.5 GB later. No visible gain |
| `ZYoungCompactionLimit=70` and `ZFragmentationLimit=40` | Inconclusive: heap growth overloaded the run |
| [Huge pages ahead of the heap](heap-size.md#huge-pages-ahead-of-the-heap) | Slower on this VM |

Running a command once on the leader was not built: executing opens, prepares and commits on the speculative state is 1% of the
samples, and that state's copies and prefetching about 2% more. Flat stream state is untried.

## Results

| Commit | Start | Offered appends/s | Cores | Commit p99 per 5 s window, ms |
| --- | --- | --- | --- | --- |
| `2d16388` | Ramp | 850,000 | 4.0 to 5.1 | 137 to 249, for 60 s |
| `2d16388` | Ramp | 1,000,000 | 5.3 | 5,145 to 8,651 for 20 s, then 334 to 680 for 40 s. A complete, valid run, which **failed** |
| `22d5ac1`, before the pinning, on a quiet VM | Ramp | 1,000,000 | 4.4 | 938, 1,081, 2,769, 6,029, 7,078, 7,143, 905, 322, 303, 569, 631, 522 |
| Near `49a8396` | Cold | 700,000 | | 360, 212, 92 |
| `2d16388` | Cold | 700,000 | | 3,539, 188, 119, 118, 85 |

The cold start has gained little or nothing: C2 takes up to 1.4 cores in the first 10 s, and the heap grows on the loops. After a ramp, the worst
period is the first collections, which copy the 100,000 new streams and take about a core.

All of these runs may include a regression of `8664b3f`, which `524173e` fixed: the controller's leader grew its log in new files
instead of reusing them.

## The search on a quiet VM gave no ratio

`--find-max` with the ramp ran at `4d106b1`, also with that regression, and reached its time limit of 800 s.

| Target | Trial | Offered appends/s | Worst window p99, ms |
| --- | --- | --- | --- |
| Epochstream | Probe | 810,000 | 336 |
| | Probe | 972,000 | 11,990 |
| | Confirmation | 810,000 | 11,600 |
| | Confirmation | 771,000 | 1,737; 243 to 749 in the first 55 s |
| | Confirmation | 700,000 | Overloaded in its ramp |
| | Confirmation | 576,000 | 8,716 |
| | Confirmation | 390,000 | 373 |
| Fenced Valkey | Probe | 205,000 | 7,930 |

The VM apparently slowed down during the search, since Valkey had earlier sustained 240,000. The cause is not established; the
disk's [fall after a burst](merge-window.md) is a candidate, and each ramp adds to the bytes written. No search has therefore
confirmed a gain from these changes, and the target of four times Valkey is still missed.
