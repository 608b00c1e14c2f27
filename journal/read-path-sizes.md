# HTTP and readers at two sizes

Each case ran at one size and ten times that, on three nodes with six cores, with every record checked.

"Beside ordinary load" means `saltgrove.toml --scale 0.01 --warmup 17 --duration 38 --url ...` from another process: three runs at
00c0630 on a 32-core AMD EPYC that ran only three such clusters, on one disk. No run had the ordinary load alone. Other figures are single
runs on a shared machine.

| Beside ordinary load | Its commit p99, ms | Its worst window, ms | Runs that held all its limits |
| --- | --- | --- | --- |
| Appends by each transport | 41, 18, 14 | 50, 27, 26 | 2 of 3 |
| Writing and reading long histories | 24, 22, 21 | 74, 25, 43 | None; each missed one limit, which was not recorded |
| `many-readers.toml` | 22, 20, 16 | 59, 33, 18 | 2 of 3 |

## Appends by transport

`AppendBenchmark` (bench tests). Server CPU in µs per append, including the cluster's fixed costs, which dominate the small size:

| Transport | 2,000 appends/s | 20,000 appends/s |
| --- | --- | --- |
| Binary | 588 | 109 |
| HTTP, one request per record | 1,116 | 222 |
| TypeScript, one request per attempt (earlier server) | 909 | 875, and 45 s for a 5 s schedule |
| TypeScript, shared requests (20aedd5) | 464 | 76, in 6.0 s |

The TypeScript client was the worst gap: `fetch` took about 670 µs of its CPU per append. Sharing one request per 5 ms among attempts
lowered that to 64 µs. A bound on requests in flight would batch too, but one stalled shard could then occupy them all.
Single HTTP requests cost twice as much as binary ones. Half of the node's profile is system calls, and the rest is flat.

## Catch-up

`CatchUpBenchmark`, beside ordinary load, with records of 110 bytes. Median and range of nine reads in ms, including the reader's JSON parsing:

| Records | Per attempt | `/v1/events` | Plain reads |
| --- | --- | --- | --- |
| 100,000 | 35 | 223 (166-368) | 136 (100-312) |
| 1,000,000 | 35 | 2,212 (1,675-6,309) | 1,317 (1,002-3,236) |
| 10,000 | 1 | 87 (61-263) | 37 (21-81) |
| 100,000 | 1 | 616 (391-1,284) | 307 (193-761) |

Time is linear. Both read one page at a time.

## One stream with many readers

A gateway loop spends the same 11 µs per delivery for 900 and 9,000 readers ([sse-write-coalescing.md](sse-write-coalescing.md)).
`many-readers.toml` passes with 1,000 readers, at a commit p99 of 90 ms. With 10,000 it reports 635 to 1,020 ms and is invalid: one
generator thread parses and checks all readers of a stream. For the same reason, ordinary streams in the same file showed 303 ms.

The generator now parses identical events once and bounds each poll (`9cdc40d`), and the workloads are
`widening/many-readers-*.toml`. On an idle machine 10,000 readers then had 249 ms and ordinary streams 10 ms, in a valid run.

## Every reader reconnects

`reconnect-storm.toml`: all readers return within 1 s. A loop takes 16 new connections per poll; that was not timed alone.

| Readers | Catch-up reads per loop | Catch-up p99, ms | Commit p99 in the worst window, ms |
| --- | --- | --- | --- |
| 1,500 | Unlimited | 29 | 52 |
| 7,500 | Unlimited | 277 | 138 |
| 15,000, earlier commits | Unlimited | 2,343; 2,359 with a profiler | 255; 1,098 |
| 15,000 | Unlimited | 930, 561, 700 | 131, 220, 77 |
| 15,000 | 64 | 668, 1,032 | 226, 120 |
| 15,000 | 16 | 2,040 | 75 |

All but the first are invalid, with a generator lag of 20 to 54 ms. At 15,000, catch-up misses its 500 ms. The profiled node used
both of its cores: 36% in the I/O loops, 25% in storage threads, 15% in the shard loop and 14% in the JIT compiler.

The guess was that catch-up reads delay commits in the shards' read queues. A limit per loop (1f2feb5) showed no clear gain at 64 and
doubled catch-up time at 16, so 8a48ce5 removes it.

`6f24dc0` instead lets a caught-up reader's read pass the queued reads of history. It was not timed alone. With it, the first
valid runs on an idle machine gave a catch-up p99 of 741 ms for 7,500 readers and 1,384 ms for 15,000, and worst windows of 51 and 195 ms.

Eight running reads per shard on eight threads, instead of two on four, only moved the delay. Side by side with 10,500 readers
on a shared machine, catch-up fell from 1,262 to 827 ms and the worst window rose from 128 to 177 ms. The read threads waited for
a CPU three to five times as long as they ran, so the storm needs cheaper reads and not more of them. The constants stay.
