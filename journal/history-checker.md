# One engine and one incremental checker for every kind of test

## Problem

Benchmarks must check every answer at 400,000 appends/s over 3 million streams. Fault tests and the simulation need the
same verdicts on small, hostile histories. A 120 s run has 48 million records, so the checker can keep nothing per record.

## Decisions

**Records verify themselves.** Three ways to check a delivered record were considered, and only the last was built:

| Option | Drawback |
| --- | --- |
| Keep a hash of each written record | At 8 bytes each, 3.2 MB of memory per second of full load |
| Regenerate the record from a seed | The offline checker would need the workload's distributions, and the demo could not use real sentences |
| Put the writer id, the sequence and a CRC-32C in the record | 52 bytes at least; misses random damage once in 2^32 |

A delivery then reduces to (writer, first sequence, count). It implies one offset for the attempt's first record, and all
observations of an attempt must imply the same one. That one comparison finds duplicates, reordering and moved offsets.

**No search for a linearization.** The engine decides outcomes, offsets give the order, and all clients of a stream share
a thread. Every check is therefore a comparison at the time of the event. A fence is the number of the last write that was
sent before it was acknowledged. Step order needs two integers per attempt: its completion index, and the number of
completions when its task was scheduled.

**The schedule is separate from execution.** Open-loop load needs a schedule that ignores the store, yet a step cannot
complete before its `prepare` is acknowledged. Starting its successor on time would make the two concurrent, and would switch
off the order check exactly when the store is in trouble. Computing a step's whole timeline in advance does not work either,
because worker loss rewrites it. So `ScheduledStep` follows timers only, and `StepExecution` queues its actions until the
predecessors have finished. A test finds identical schedules at store latencies of 0 and 3 s.

**Replays and duplicates bypass the attempt writer.** It stops at the first refusal, so the store would never see the
`prepare` and `commit` of a replay.

## Measurements

One loop at 50,000 appends/s (an eighth of full load), 375,000 preloaded streams, 780 workers, records of 100 to 340 bytes, JDK 17.
The store was an in-process stub, so the figures cover the engine, the checker and the attempt writer, but no sockets or
readers. The machine was busy with other builds (load average 14 to 22 on 32 cores). Each row has three consecutive 3 s
windows of one process, beside the default configuration running at the same time.

| Variant | Loop CPU per append, µs | Default at the same time |
| --- | --- | --- |
| Shortest sleep of 1 ms instead of 0.25 ms | 7.0, 7.1, 7.1 | 7.6, 8.1, 8.2 |
| `-XX:+UseTransparentHugePages` | 6.9, 7.9, 7.2 | 7.8, 8.7, 8.6 |
| History written to disk | 12.4, 12.6, 11.8 | 7.6, 8.1, 8.2 |

- The 1 ms sleep was rejected: it saves a tenth, and adds up to 1 ms to latencies whose goal is 10 ms.
- The profile's top entries were allocation sites, which suggested page faults on a fresh heap. That guess was wrong:
  the table is with `AlwaysPreTouch`, and without it the default took 7.8 to 10.5 µs.
- An idle stream with one completed step takes 826 bytes in the engine and checker together, or 2.5 GB for 3 million.
- The history file is gzipped JSON lines, 69 bytes per append including the preload. A binary format would cost less than
  its 4 µs, but recording is optional, and `zgrep` on a writer id is the first step in explaining a violation.

## First finding

The demo's first run failed with `SINGLE_ORDER: reader 109 got offset 44, expected 35`, one violation in 20,544 delivered
records. A page that arrived after `TailCursor.cancel` still advanced the cursor's position, so a later resume skipped it.
