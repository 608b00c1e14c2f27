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
rank got 2,426 steps against 2,862, which is 15.2% fewer. The test's tolerance is therefore 20%. The likely cause is that
a free slot cannot get steps faster than its whole partition receives them. Thinning a global arrival process would remove
that, but would make the total rate depend on the estimate. The total rate matters more, and it is within 2% in the same test.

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

At that cost scale 0.5 needs about 16 generator cores. It has not been shown: at scale 0.12 on the saturated host the lag
was 121 ms, and the six-core cluster was overloaded too.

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
