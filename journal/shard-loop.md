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
Its gain was not measured separately.

## Smaller steps

| Commit | Change | Result |
| --- | --- | --- |
| `1194ccf` | Fences as fields of the producer, the outcome history updated in place, no second deep prefetch for a first append | Not outside the noise of one pair of ingest runs |
| `e8a23c8` | Prefetch an attempt's records before gathering them | Little: 45% of the write thread before, 43% after. The misses were in the chain of links, not in the records |
| `1bee348` | Blocks of seven fragments instead of one link per append | Write threads: 47 and 49 µs per attempt before, 20 and 21 µs after, at the same time on ZGC |

On ZGC the three loops then took 55 to 72 µs per attempt of 20 appends, and 67 to 99 µs on a busier
machine. With the runs of 1 and 60 appends on the latter, that is about 2.7 µs per append plus 34 µs
per attempt, nine times the roofline for an append. Prefetching is still a third of the loop.

## The whole node on ingest

`ingest.toml` ran on three nodes with two CPUs each, on reserved CPUs of that shared machine. The CPU
per append of one version varied by half with the machine's other load, so only large effects show.
Each row is one run; all rows of a block ran one after another.

| Rate | Options | Collector, cores | Result |
| --- | --- | --- | --- |
| 450,000 | ZGC, soft heap limit of 2 GiB or less | 1.0 to 1.3 | Backlog of 7 to 16 s |
| 450,000 | With `ZTenuringThreshold=1` | 0.9 | The same |
| 450,000 | With `PerMethodTrapLimit=0`, against recompilation | 1.0 to 1.1 | The same |
| 450,000 | Generational Shenandoah, huge pages | 0.9 to 1.5 | The same |
| | | | |
| 450,000 | ZGC, soft heap limit of 2 GiB or less | 0.8 to 1.2 | Backlog for 30 s |
| 450,000 | With the default inlining limits | 0.8 | Backlog to the end; C2 still took 0.9 cores after 35 s |
| 450,000 | Soft heap limit of 6 GiB | 0.2 to 0.4 | Kept the rate on 5.0 cores |

G1 with a 600 MB young generation carried about a fifth more than ZGC with the small limit, but paused
for 80 to 160 ms. A young ZGC cycle took about 2 s of CPU however little it freed, and under the small
limit cycles ran back to back. `9e4fc15` therefore raises the limit to 20 s of allocation. The price is
a heap of 4 to 7 GB per node at such rates or during a bulk load, which ZGC returns only after its
uncommit delay. Once warm, that version carried 550,000 appends/s on 5.4
cores, with a p99 under 400 ms in the last two windows.

Whole runs of the file, all without a violation:

| Appends/s | µs per append | Worst window p99, limit 500 ms | Result |
| --- | --- | --- | --- |
| 200,000 | 20.5 | 281 ms | Passed |
| 275,000 | 19.4 | 655 ms | Failed; invalid by generator lag |
| 350,000 | 13.8 | 1,679 ms | Failed |
| 425,000 | 11.6 | 7,143 ms | Failed; invalid by generator lag |

Besides the machine's noise, two causes keep the passing rate below the warm throughput:

- **Warm-up.** In the first 5 s the nodes mostly carry 200,000 to 350,000 appends/s, while C2 takes a
  core of the six. The backlog outlasts the workload's 15 s of warm-up.
- **Bursts of background work.** The shard loop needs 75% of a CPU at 375,000 appends/s and the I/O loop
  45%. When the collector and the store leave the idle class, the scheduler's statistics show the shard
  loop at 50% for 5 s. Giving them nice 7 in that state showed no gain in two runs, and was not kept.

At 550,000 appends/s the shard loops take 2.4 cores, the I/O loops 1.2, the store's write thread 0.9,
the collector 0.3 and the log 0.1. Untried: compiling before a node serves, and stream state in
primitive arrays, which ZGC would neither trace nor guard with barriers.

## Commits without objects

[Larger commands](merge-window.md) left mostly the cost per attempt. A commit still kept three objects until its batch was
sealed, and about twelve until it was stored. Since `0ac07d2`, a commit appends its header and its attempt's fragments to a
chain that already is the value of the stream's commit row. Reads parse unwritten and stored rows with the same code.

| Commit | Other changes |
| --- | --- |
| `0ac07d2` | Streams are captured in hash order. A large append stays in its log entry. The log cache grows from 4 to 32 MiB: 4 MiB was 0.2 s of a shard's log, and reading it back from disk took 5% of an overloaded node |
| `b3dd873` | A logged open carries its stream's hash. An entry is prefetched before it is decoded. A varint is written with one store |
| `cc679e6` | Keys, outcomes, empty selections and the usual strings of an open allocate less |
| `1293c20` | The cache sweep and the attempt listing run in slices. The log writes from an aligned buffer |
| `38a30d1` | A large append is encoded once, into an array of the entry's size |

None was measured by itself. `ShardBenchmark 100000 20000 3` ran `3e1e087` beside `38a30d1` three times, on a busy
machine. The three loops took 44 to 55 µs per attempt before and 36 to 50 µs after, which overlaps. They allocated 9.2 to
11.7 KB before and 8.9 to 9.6 KB after. So these steps together are worth far less than the larger commands.

With 100,000 streams under load, a node still has 1.6 million live objects, and a young collection takes 0.9 to 1.5 s every
10 s. Eight objects per stream make up half of them.

## Cost per attempt

These figures are from the time of this entry, with ZGC, and were not measured again.

`ShardBenchmark` runs a leader and two followers on one thread, without network, log or store:
100,000 streams, 20,000 running attempts, and one JSON record of 120 bytes per append.

```sh
bin/epochstream --version && mvn -q test-compile -pl shard -am
java -XX:+UseZGC -XX:+UseCompactObjectHeaders -Xms5g -Xmx5g -XX:+AlwaysPreTouch \
  -cp 'shard/target/test-classes:test-support/target/classes:storage-fakes/target/classes:cli/target/epochstream.jar' io.epochstream.shard.ShardBenchmark 100000 20000 20
```

The times are the last four rounds of one run each, on JDK 25 and a shared, busy 32-core AMD EPYC. The
cost is mostly memory latency, so it varies with the machine's other load.

| Appends per attempt | CPU time of the three shard loops per attempt | Log bytes per attempt |
| --- | --- | --- |
| 1 | 36 to 41 µs | 236 |
| 20 | 67 to 99 µs | 2,741 |
| 60 | 166 to 226 µs | 8,021 |
