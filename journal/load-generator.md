# The load generator

## Problem

Full load is 400,000 appends/s, 6,250 clients and 150,000 SSE connections. Every delivery must be checked and timed from
its scheduled time, the generator must stay within 5 ms of its schedule, and a process may have only 20,000 descriptors.

All runs below were on a 32-vCPU virtual machine with JDK 25, shared with builds and other clusters at a load average of
10 to 38. They are single runs, not alternated, so they show direction and not exact gains.

## Partitions that share nothing

| Option | Assessment |
| --- | --- |
| One global scheduler that dispatches steps to threads | Exact Zipf choice, but it needs a message per step and per freed slot, across processes and machines. Not built |
| Every thread computes the global schedule and runs its own part | Exact and without messages, but each thread's cost grows with the whole load. Not built |
| Ranks dealt round-robin, with an engine, readers and a checker per thread | Chosen. A record's schedule, its deliveries and its checks are on one thread and one clock, and results merge by adding histograms |

The chosen design has to divide the step rate. Equal parts overload the cold streams of a lightly loaded group. Parts by
Zipf weight overload the partition with rank 0, whose slot is nearly always busy. `StepRates` instead estimates each
slot's busy fraction from Little's law.

I expected this to match a global scheduler within 15% per rank. With 40 streams, 4 partitions and `zipf_s = 1`, one hot
rank got 2,426 steps against 2,862, which is 15.2% fewer. The test's tolerance was raised to 20% at first. The cause is that
a free slot cannot get steps faster than its whole partition receives them. Thinning a global arrival process would remove
that, but would make the total rate depend on the estimate. The total rate matters more, and it is within 2% in the same test.

The error is about one over the number of occupied slots in the partition, which was two in that test. `LoadPlacement`
now spreads a group only as far as leaves each partition 100, unless its rate or readers need more threads. The test's
tolerance is 5% for that group, which is sampling noise, and 1.5% for a group of 2,000 streams on four partitions. I also
considered simulating the other partitions' slots from a model. During a retry storm real slots stay occupied longer than
modelled ones, which would have lowered the load just when it matters.

## Slow deliveries must not drop out of the samples

Timing only what arrives hides the worst cases: a delivery that is late enough is overtaken by the reader's next
disconnect. So a delivery is registered when it is due, and a leaving reader waits for it or records an infinite sample.
The cost is that a disconnect can be late by one delivery time.

## Scheduling lag

`saltgrove.toml --scale 0.05`:

| Generator | Measured period | Lag p99 | Generator cores |
| --- | --- | --- | --- |
| 2 threads, ZGC with a growing heap | 120 s | 37.6 ms | 1.7 |
| The same, on a busier host and with 15 s of profiling | 120 s | 98.3 ms | 1.6 |
| 5 threads, ZGC with a pre-touched heap | 30 s | 0.83 ms | 2.2 |

My first guess was 10,000 appends/s per thread. At 7,500 each thread was 62% busy, 40% of that in the kernel, and had
taken 200,000 page faults. The profile is flat, with no Java method above 6%. With one record per packet an append costs
about 80 µs here, including its deliveries. The two changes were made together, so their separate gains are unknown.

At that cost scale 0.5 needs about 16 generator cores. At scale 0.12 on the saturated host the lag
was 121 ms, and the six-core cluster was overloaded too.

### What still made runs invalid

I suspected collector pauses, but no safepoint in a measured period reached 1 ms. Each thread's run-queue time from
`/proc/PID/task/TID/schedstat` and the steal column of `/proc/stat` showed the causes.

A partition was runnable without a CPU for a tenth of the time. It sleeps between polls, a collector or compiler thread
then takes its CPU, and the kernel's tick is 4 ms. The rows are single runs of `ingest.toml` on four CPUs of a shared
machine, with the lag p99 of each 5 s window. The first had four threads at 250,000 appends/s and a profiler, and the others three at 225,000.

| Generator | Cores waiting for a CPU | Steal | Lag p99, ms |
| --- | --- | --- | --- |
| As before | 0.3-0.4 | Not recorded | 17, 51, 38, 29 |
| Each partition pinned to a CPU, all other threads to the fourth | 0.01 | 4-10% | 11, 26, 11, 18 |
| The same with generational Shenandoah and huge pages | 0.01 | 4-10% | 7, 12, 10 |
| Parallel collector with a 24 MB young generation | 0.02 | 0 | 8, 10, 11 |
| **Collector and compiler threads in the idle scheduling class** | 0.02 | 1% | 3.1, 4.4, 3.8 |

Pinning probably lost only to steal. But Kafka's client threads would inherit a partition's single CPU, and two benchmarks on one
machine would pick the same CPUs. The parallel collector saved a fifth of the CPU, and paused for 7 ms every 70 ms. These variants were
applied from outside the program, so they have no commits. The idle class (`61481b4`) has a cost: with eight partitions on four CPUs, runs stalled for 1 to 3 s,
probably at a safepoint behind a starved collector thread. It now applies only with a CPU per partition.

Steal cannot be fixed in the guest. Within one run of 35,000 appends/s, the lag was 1.0 ms without steal, 7.6 ms at 3% and 13 ms at 18%.

The remaining causes were long tasks. Netty served all ready sockets before any timer, which is 5,000 reads for one popular event, and a
`reader_disconnect` event closed all sockets in one task. With a bound on each poll, 10,000 readers of one stream gave a lag of 3.7 ms.
Early promotion of long-lived objects, and a timeout check that skips new requests, came from a profile and were not timed alone.

One run each on an idle 32-core machine, with 18 threads on 18 CPUs and six nodes on 12 others, which missed their latency limits:

| Load | Appends/s | Generator cores | µs per append | Lag p99 |
| --- | --- | --- | --- | --- |
| `ingest.toml --rate 1200000`, plus the backlog of the warm-up | 1,346,000 | 11.8 | 8.8 | 2.5 ms |
| Saltgrove 0.5 with 75,000 readers, but 300,000 streams instead of 1.5 million | 180,000 | 10.1 | 56 | 1.2 ms |

## CPU per append

The aim was 4 µs per append of `ingest.toml`, including the client library. **It is 8.8 µs** at 1.3 million appends/s. It was 11.5 µs at 400,000
appends/s on an otherwise idle 32-core machine at `d86d5bf`, with six threads and a lag p99 of 4.8 ms. About 60% is the
client library with its socket calls, 20% the engine and the checker, and 8% the collector. No Java method is above 5%.

The limit is memory latency. On the busy host, following pointers through 4 MB took 190 ns per step, against 21 ns within
1 MB, so the shared cache gives nothing. An attempt appends every 25 ms, by which time its objects have left the core's
cache. Even with an in-process stub for a store, 700,000 appends/s cost 5.3 µs each on that host.

The rows are single runs on ten reserved cores of the shared machine, six of them for the servers.

| Change | Effect |
| --- | --- |
| 3 threads instead of 20 for `ingest.toml`, a timer wheel, and checker handles instead of look-ups (`3c2e8c8`) | 40 µs at 100,000 appends/s, against overloaded servers. Not measured separately |
| Committed attempts and run histories packed into arrays, and schedules dropped at the commit unless the stream has readers (`8837602`) | With the stub: 0.5 to 0.6 GB after a collection instead of 1.1 to 1.8 GB, and 700,000 appends/s held instead of falling to 480,000 |
| Reading the state of a bucket's attempts in one loop before running them (same commit) | No measurable gain in the total: the cache misses that remain are in the client |
| One handler instead of Netty's chunk and line decoders, and reader timers outside the loop's heap (`bc68fc5`) | Saltgrove 0.1: 94 to 78 µs, together with the previous two rows and the client's adaptive batching. Reading events fell from 10.8% to 8.3% of the profile |
| Polling every 0.5 ms instead of waking for each packet (`c863a20`) | 78 to 62 µs, and lag p99 from 9.0 to 5.5 ms. The servers also changed between these runs. On one host it saves the servers the wake-ups too, for every target |
| 256 consecutive preloads on one worker, and 1,024 outstanding per server (`10b85e0`) | 300,000 streams in about 14 s instead of 16 s. Before, 74,000 outstanding attempts had triggered the servers' overload control, and 1.5 million streams took 110 s |

Each Saltgrove append still needs three socket calls, which are about a third of its cost. At scale 0.5, 11 threads kept
the schedule at 179,000 appends/s on an idle 32-core machine. Scale 1 on one machine was not run: the generator would need
about 20 cores beside the servers' 24.

### Saltgrove stays far above 30 µs

The aim was 0.7 times the 43 µs of an idle host. **It is 0.94 times.** The variants ran at the same time against one cluster, as parts with one thread and 14,000
appends/s each, on a busy host. About 40% of the time is system calls, and no Java method is above 2%.

| Run | Before, µs | After, µs | Change |
| --- | --- | --- | --- |
| 1 | 59.0 | 58.4 | Events bypass Netty's pipeline, and an attempt's later events bypass Jackson |
| 1 | 59.0 | 54.1 | That with a 2 GB heap, which had no collection during the profile |
| 1 | 59.0 | 57.6 | That with Shenandoah and huge pages. Not adopted |
| 2 | 58.9, 58.5 | 56.7, 56.6 | The first change, a heap of 70 kB per socket, shared timer slots, and a writer's last unacknowledged append in fields |
| 3, 4 | 55.5, 54.4 | 51.4, 51.5 | The same with two parts instead of four, and with the client's other changes up to `260ac4b2` |

### Generational Shenandoah lost to ZGC

I expected compressed references and huge pages to cut the cache misses. Shenandoah was the default from `3c2e8c8` to `14ceb48`.

| Load | Shenandoah: µs, lag p99 | ZGC: µs, lag p99 |
| --- | --- | --- |
| `ingest.toml` at 200,000 appends/s | 13.7, 11.6 ms | 13.7, 7.1 ms |
| Saltgrove 0.1 with 60,000 streams | 61, 17.7 ms | 54, 6.7 ms |
| Saltgrove 0.08 on separate machines, two pairs of equal parts in one run | 131, 1.48 ms; 82, 1.62 ms | 116, 1.21 ms; 81, 1.36 ms |

It also grew to twice the soft heap limit, into memory that had never been touched. The parallel collector used a quarter
less CPU with the stub, but paused for 32 to 54 ms every 4.5 s, which would show in a p99 limit of 25 ms.

### Memory

Over 30 minutes of Saltgrove at scale 0.005, the live heap went from 22 MB at minute 2 to 35, 48 and 62 MB. Most of that
is the histograms of each 5 s window. An attempt keeps about 100 bytes, so by extrapolation 30 minutes of full load add
1.7 GB over all processes. A stream takes about 550 bytes, down from 826 on JDK 17.

A rolling digest of each stream would make that constant. But a reader that starts or stops inside the digested range
could no longer be checked, so I kept the rows.

### Mistakes

- Dropping the backlog of an overloaded run also dropped attempts during which a workflow was to be terminated. The store
  never saw them, so four streams got no end marker. Such streams now keep their steps.
- Readers gave up after 2 s and reconnected, which kept overloaded servers busy with abandoned requests. `connect` was then
  18% of the generator's profile, probably because Linux scans all even ephemeral ports first. The timeout now doubles, and
  reader sockets use all ports. Neither gain was measured by itself.
- Two errors appeared only at [full scale](full-scale-runs.md).

## Faults without privileges

Packet filters and device mappers need root and reach beyond the cluster's own processes. A test kit main class wraps
the node's interfaces instead.

- SIGKILL alone is a poor power loss: peers get a reset at once, and the page cache keeps unsynced writes. The node is
  suspended for the outage and killed only at its end, and its disk wrapper keeps writes on the heap until a sync.
- Dropping frames would break TCP's ordering, which no real partition does. Blocked frames are held and delivered later.

## What the runs found

- In the overloaded run at scale 0.12, four streams got no end marker within three minutes of their workflow's end. The
  resolver had logged `UNAVAILABLE` for attempts of at least three of them. If its abort takes effect and a later request
  fails, the attempt is no longer listed, which leaves the close to a sweep of 100 streams/s. It now retries such items.
- The reader rejected the `failure` event of a node that shuts down, because it names no stream. That was the reader's bug.
- An outbound partition of 10 s showed a reader failover p99 of 14.9 s. Most of those readers kept their connections,
  because their node still heard the other leaders, and were timed until their first keep-alive after the partition. Now
  such a reader gives a sample only if it fell behind. The readers that had to move took 3.9 s at p99.

## Details of the measurement

- Each generator thread schedules its own streams. The total step rate is exact, and so is the Zipf choice of a group
  on one thread. A group spans only as many threads as leave each about 100 occupied slots, which keeps its hottest
  streams within 1.5% of the exact choice. A small group whose rate or readers need more threads gets them, and its
  hottest streams then lose steps to its colder ones: 15% with two occupied slots per thread.
- A thread with over 2,000 appends/s polls its timers and sockets every 0.5 ms. That delay is part of each latency.
- A delivery becomes expected when it is due. A reader that is due to leave first waits for its expected deliveries. One
  that is still missing after 15 s, or after the largest latency limit, is an infinite sample.
- A provisional record is such a delivery too. The server may skip the records of a withdrawn attempt, so each skipped
  record is timed until the withdrawal.
- An append that has no acknowledgement at the end of the run is an infinite sample, even if it was never sent. An append
  that is fenced after its attempt has failed is timed until that refusal.
- Commit visibility and catch-up are reduced by the time that the delivered payload takes at 12.5 MB/s. A `commit` notice
  carries no payload and gets no reduction.
- Readers have the [TypeScript reader's](../docs/typescript.md#silent-nodes) default keep-alives, timeouts, hedged requests and backoff. Each
  session is a separate browser: it gets the nodes in a random order that alternates between machines, and learns of no failure
  from another reader. With `--url`, nodes with the same host count as one machine. A generator process holds at most 1,500 hedged requests, and
  warns when it omits one. A timeout or a hedge first waits until the thread has read its ready sockets.
- A reader whose connection fails keeps giving samples, except during a failover. A reader whose connection outlasts an outage gives a failover
  sample only if it fell behind: a commit or a provisional record reached it over 500 ms late, or it lacks records at
  the end of the outage.
- Percentiles are rounded up by less than 1%.
- An event's recovery in `phases` ends with the last late commit in 5 s that miss `window_p99_ms`, at most 30 s after the event.
- The bench reads the shards' voters and terms once a second. Part 0 reads the servers' CPU use.
- After the measured period, a run waits for outstanding deliveries, and drops the steps that an overload has kept from starting.
- `saltgrove.toml` needs 6 generator processes and 6 local nodes at scale 0.5, and about 15 of each at scale 1. All readers of one stream are in one process.
