# The cost of an append on the shard loop

## Problem

Four times fenced Valkey's ingest leaves 8 to 10 µs of CPU per append for everything on three
replicas. The three shard loops alone took 12 to 23 µs with 100,000 streams. Their profile was flat:
hash lookups, string comparisons and getters. An append followed about 30 references from the
stream's name to its buffer, once for the leader's check and once on each replica.

## Roofline

The rules of an append take under 60 ns when everything is cached, so the cost is memory latency. A
throwaway loop read a million random cache lines of a 1 GiB array, on a shared, busy 32-core EPYC VM:

| Reads | 4 KiB pages | Huge pages |
| --- | --- | --- |
| Each depends on the previous one | 547 ns | 290 ns |
| Independent | 27 ns | 19 ns |

An append must touch its attempt four times. One at a time, that is 1.2 to 2.2 µs. Overlapped, and
with 0.1 µs for the JSON check and the copies, the floor is about 0.3 µs.

## Changes

`ShardBenchmark` runs a leader and two followers on one thread: 100,000 streams, 20,000 running
attempts, 20 appends of 120 bytes each, 250 commands per entry. The table has the CPU time of the
three loops **per attempt**, including open, prepare, commit and row encoding. All versions ran at
the same time on that shared machine, with the harness's batch size of `71d58cb`. Each cell has the
last two rounds that finished in 70 s; for the slow versions these include the first round.

| Commit | Change | G1, huge pages, µs | ZGC, µs | Log bytes |
| --- | --- | --- | --- | --- |
| `ecfd271` | None | 242, 285 | 465 | 3,691 |
| `991f05e` | JSON strings checked eight bytes at a time; no buffer per scan | 231, 281 | 449 | 3,691 |
| `71d58cb` | Attempt numbers and handles; no object per buffered record | 120, 125 | 194, 218 | 2,737 |
| `117e6eb` | A stream is 9 objects; the idle owner shares the stream's row | 91, 96 | 143, 168 | 2,737 |
| `088301d` | Prefetching | 46, 51 | 123, 132 | 2,737 |
| `10af82e` | Two objects per unwritten commit; batches four times as large | 42, 58 | 85, 115 | 2,737 |

**Attempt numbers.** A logged append, prepare or commit names its attempt by a shard-wide number and
the stream's hash. The number indexes a table of the loaded attempts. If the attempt is cold, the
hash finds the stream's name in the store, so no further index is stored. Sessions keep an
`AttemptHandle` that does the same for the leader's check. Both paths end in the one method that
accepts records; a command that it does not accept takes the lookup by name, which words the refusal.

**The leader still runs each command twice.** Applying the speculative result instead would save at
most the leader's excess over a follower, a fifth of the total, and add a second way to change state.

## Prefetching took four tries

The first three gained little. Each pair ran at the same time or within a minute, on G1, in µs per
attempt in the second round:

| Design | Result |
| --- | --- |
| None | 116 to 121 |
| A breadth-first queue of objects, each read when it is added | 113 |
| That queue, with one short loop per level that reads the object headers | 84 |
| No queue: seven passes that call `prefetchLevel(depth)` down each chain | 90 |
| One short, typed loop per level | 51 |

We expected the CPU to overlap any independent loads. It looks only a few hundred instructions ahead,
and a microbenchmark showed how little that is: a cold object cost 410 ns in a dependent chain, 30 ns
in an inlined loop, and 59 ns as soon as the loop body was a call. The generic designs spent a
hundred instructions per load. The second one also read only the first cache line of an object.

ZGC gains less. Its heap is shared memory, which gets no huge pages on that kernel, and a profile
shows its load barrier and relocation in the prefetch loops.

## Records: references, then slabs

`71d58cb` left staged records in the arrays of their log entries, to save a copy. On real nodes at
400,000 appends/s, G1 then promoted half of each young generation and ran a full collection every 15 s
in a 1.5 GB heap, of which about 190 MB was live. `2058ac7` copies the records into recycled slabs
instead. The collector's CPU time did not fall measurably (0.4 to 1.2 cores before, 0.5 to 1.0 after, one
overloaded run each), because it follows the number of live objects, not their bytes. We kept the
slabs because records no longer fill the old generation. A read on another thread pins them.

## Listings

The resolver lists idle attempts every second. That scanned the store's active producer rows and
visited every unwritten stream in one loop task, 4 to 6% of a node's CPU on Saltgrove. A shard now
counts its attempts that are not in memory, and answers from its attempt table while there are none.
