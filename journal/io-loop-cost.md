# The cost of an I/O loop, and its steady latencies

## Problem

The I/O loop took half of a node's CPU and saturated first. The acknowledgement p99 was 57 ms against a limit of 50 even at 45% utilization, and the
provisional p99 was 94 ms against 100.

## Method

Three nodes with two CPUs each ran `saltgrove.toml --scale 0.14` with a fifth of its streams, on a shared Xeon VM with the data in memory. Each node of one cluster ran its own
variant, and async-profiler sampled 30 s after 43 s of load. **A comparison is one run unless stated.** Equal nodes differed by 2% in total, and by up to 10% in one stage. Most runs were
invalid through generator lag. Percentages are of a node's CPU without the compiler.

## Calls and their lower bound

`perf stat` counted 1.35 sends, 0.64 receives and 0.17 polls per append on one node at scale 0.15. The division of the sends is by arithmetic and from an earlier count.

| Sends per append | Now | Least within the limits | Why |
| --- | --- | --- | --- |
| Provisional events | 0.52 | 0.52 | Most records are 90 ms or more apart |
| Responses to workers | 0.6, or 0.8 on six nodes | 0.55, or 0.4 with one connection per worker | Each needs a frame within 50 ms |
| Keep-alives | 0.13 | 0.11 | Readers must fail over in 3 s |
| Peer frames | 0.06 | | One exchange per round |
| Commit events and new readers | 0.03 | 0.03 | |

The kernel's sends took 23%, at 8 µs each, and its receives and polls 5%. The loop's Java code took 23%. Without a relay, only that part can shrink much.

## Changes

| Change | Gain by itself |
| --- | --- |
| An acknowledgement waits only for commands. It had also waited for queries, such as a resolver's long poll, which added 17 ms to 2.3% of the frames | Acknowledgement p99 of quiet windows from 57 to between 46 and 51 ms |
| A linger of 33 ms instead of 35 | 2 ms of margin, for 2.5% more frames by arithmetic |
| An event hold of 20 ms instead of 50 | Margin for the provisional p99, which the hold had set. Without any hold, the sends rose by 1.2% of the node's CPU and the Java stages fell by 1.4% |
| Receive from all ready sockets, and then decode | 0.5 to 1.1% |
| Decode from a copy in a heap array | 0.9% |
| Load the `WorkingSet` of 16 frames, responses or events first | 1.6%, and 1.5% with huge pages. About half is for events |
| Examine readers only while a plan has a target | 0.7% |
| Keep-alive deadlines in an array | 0.4% |
| No idle timer during a tail, and no timer for a delay that ends in its own task | About 0.4%, between two runs |
| Send by address; a heartbeat shares a request's frame | 0.3% each, by the profile and by arithmetic |

**Together they save only about 3% of a node's CPU**, less than their sum. Two nodes with all changes ran beside one without: the I/O loop's user time was 9.3 and 9.4 µs per append against 10.6,
and its kernel time 13.6 and 13.3 against 12.8. The shorter delays cause some of those sends, and the two nodes led 3 and 8% more appends.

[Following the chains level by level](page-touches.md#what-failed) had gained nothing. The flat list needs no call or dependent read between its misses, and costs about 11 ns per object.
That trial also ran on another CPU model.

On a quiet AMD VM at scale 0.25, `c4ff9fe9` took 0.92, 0.93 and 0.94 times the CPU of release 0.3.0 in three pairs, against a target of 0.8. That includes huge pages and the changes to the
shard loop. Its two undisturbed runs passed all limits, with an acknowledgement p99 of 46 to 47 ms and a provisional p99 of 50 to 53 ms. The release had 49 to 55 and 94 to 97 ms.

## What failed

| Idea | Result |
| --- | --- |
| Encode the output of 32 connections, and then send in a tight loop. `9e2c45c9` has it, and `8054d97b` removes it | 0.3%, and no more with batches of 120. We had guessed that each call evicts the encoder, and that a burst warms the kernel's path. The sends cost the same |
| A poll interval of 2.4 ms with write slices of 2 ms; 1.25 ms with 0.6 ms | 3.3% and 1.9%, at 45% utilization. Not kept: a commit meets the interval five times, and a busier loop sleeps less anyway |
| HotSpot's default inlining limits | 1.4% less in decoding and no total gain, for five times the compiler's CPU |
| Huge pages for the code cache only, through a small initial heap | 4.6% in one run, and 2% in another |

These were rejected by arithmetic:

| Idea | Estimate |
| --- | --- |
| One connection per worker, whose node forwards undecoded frames | A frame costs about 14 µs, so that saves 2.5 µs per append on three nodes and 4.6 on six. Forwarding and its links cost about 2 µs, and two hops shorten the linger. It is the largest remaining gain from six nodes on |
| One node acknowledges for all replicas | The other connections then send bare TCP acknowledgements |
| Let `open` linger | 0.5%, but a short attempt's `prepare` waits for it |

## Gateway nodes

With three more nodes that held no replica and half of the readers, an append cost about 16% more, relative to the time in sends. A third of that was the second JVM's own threads and colder code
for connects. Moving a provisional reader to a replica repays its reconnect only after about 50 s.
