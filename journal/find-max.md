# Whether the search for the highest rate includes the servers' start

## Problem

`ingest.toml` says that `--find-max` raises the rate until a limit is missed. Our search started new servers for each trial, and
gave them the full rate at once. A new node [compiles code and grows its heap](jit-warm-up.md) for longer than the file's 15 s of
warm-up, so the result measured the start. Valkey has no such phase, and the Kafka target starts with a pre-touched heap.

## Options

| Option | Verdict |
| --- | --- |
| One set of servers for the whole search | Not built. A probe leaves 10 GB on the disk, and an aborted one leaves a backlog and open Kafka transactions to the next |
| A synthetic load inside a node, before it serves | Not built. It would add about 10 s of CPU to every start, including a restart under load |
| New servers for each trial, which first carry a probe at half the rate | Chosen (`201f31c`), for all targets. Trials stay independent |

The ramp is a change of method, not a gain of the product: in effect it lengthens the warm-up. `--ramp false` keeps the old
search, and a figure should say which one it is from.

The ramp also has costs for the trial. Its 100,000 streams stay in the nodes' caches for 30 s, and its rows stay in the stores.
Bulk reads, probably the new resolvers' first listings, take up to 0.7 cores as the trial starts.

By itself the ramp did not raise the rate to 900,000 appends/s. It exposed [the limits of a warm node](saturated-node.md).

## Searches

| Commit | Ramp | epochstream | Valkey | Note |
| --- | --- | --- | --- | --- |
| `1e1737b` | No | 666,667; 730,297 failed | 240,000; 252,000 failed its confirmation | 2.78 times |
| `4d106b1` | Yes | A probe held 810,000, but confirmations failed down to 390,000 | 205,000 failed | Stopped after 800 s. The VM seems to have degraded, and this commit retained too much log |
| `07f67ff` | Yes | A probe at 780,000 had 197 ms, but was invalid | | Stopped: the generator had 14 CPUs, beside a test suite |
| `07f67ff` | Yes | [780,000](#the-search-of-release-010) | 240,000 | The whole VM |

The first and last rows differ in method and VM, so they do not show a gain of the product. Without the ramp, one of two runs near
`2d16388` held 700,000 on a shared machine.

## The search of release 0.1.0

```sh
bin/epochstream bench bench/workloads/ingest.toml --find-max --target epochstream,valkey \
  --start-rate 780000,200000 --max-probes 2 --threads 18
```

This is one coarse search at commit `07f67ff`, with six cores for each [target](../docs/peers.md) and a limit of 500 ms. Probes last 10 s,
and a run of 60 s confirms the result. epochstream sustained 780,000 appends/s. The search tried no higher rate for
Valkey, which [failed at 252,000](#searches) in another one.

| Target | Offered appends/s | Worst window p99 of the probe, ms | Of the confirmation, ms | Server cores |
| --- | --- | --- | --- | --- |
| epochstream | **780,000** | 188 | 297 | 4.3 |
| | 936,000 | 9,503 | | |
| Fenced Valkey | 200,000 | 78 | | 5.2 |
| | **240,000** | 463 | 367 | 5.4 |

Each trial's servers first carried half its rate. With `--ramp false` they get the full rate as they start, and epochstream
then [does not reliably hold 700,000](#searches).

![Worst window p99 against offered load](../docs/images/latency-against-load.svg)

The two rates are not comparable. At these rates a node asks clients to [merge an attempt's appends](merge-window.md)
for up to 200 ms, whereas the Valkey target of that search stored each record by itself. That target now merges too. In single trials of 15 s it held 400,000 appends/s, and failed 300,000 and 500,000 while the VM waited for its host.

Plain Kafka, which has no fencing, sustained 1.5 million appends/s on 2.7 cores in a separate 10 s trial.

At 5.4 µs per append, six cores would carry about 1.1 million appends/s. The backlog from [JIT compilation, heap growth and the first collections](saturated-node.md) kept the passing rate lower.
