# Readers during a rolling restart

## Problem

These are single runs of `bin/epochstream bench bench/workloads/FILE --scale X` at commit `1bee348`, on a 32-vCPU AMD EPYC
machine that ran two or three of them at a time. None had a violation. Latencies are p99 in ms.

| File | Scale | Server cores | Worst window | Withdrawal | Catch-up | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| `saltgrove-faults.toml` | 0.1 | 6 | 213 | 23 | 45 | Passed |
| `saltgrove-faults.toml` | 0.05 | 6 | 159 | 13 | 17 | Passed |
| `retry-storm.toml` | 1 | 12 | 105 | 54, of 41,944 | | All limits held. Invalid: generator lag of 5.2 |
| `all-events.toml` | 0.03 | 6 | **1,548** | 26 | 233 | Failed on the window alone. Invalid: generator lag of 10.6 |

The missed windows follow a rolling restart of all three machines within 20 s, which leaves only newly started JVMs.
The worst window before it was 143 ms.

## Cause

The first guess, slow commits on cold JVMs, was wrong. In the worst window of a repeat, appends were acknowledged within
183 ms at p99, but readers saw commits after 1,139 ms. A stopping node ended all its tails at once. After the retry delay of
250 ms, 1,500 or more readers connected to nodes that had just started. In a profile, a cold I/O loop needs about 1.4 s of
CPU for its first 1,500 readers.

## Options

`saltgrove.toml` at scale 0.03 with a rolling restart at 10 s: three nodes of two CPUs each and 4,500 readers, on a shared
machine. The runs were not alternated, and other changes landed between them.

| Tails ended per second | Worst 5 s window, ms | Note |
| --- | --- | --- |
| All at once | 1,139; 1,376 | The second with a profiler |
| 400 (`edb8f5d`) | 565; 322 | The three restarts took 38 s. Both runs missed the steady limit of 25 ms; the first had 157 ms before any restart |
| 700 (`8c42f68`) | 356; 363 | Each also cut all power later, and is invalid from generator lag, which rose then. The second missed one steady limit, at 27.7 ms |

## Choice

700 per second, or as many as finish within 8 s. The windows are no worse than at 400, and a restart is shorter. The retry
delay alone accounts for 250 ms of a moved reader's latency. It stays, because a browser would keep a shorter one while
the node is down.

`all-events.toml` at scale 0.03 and commit `417fb7b` still missed the limit, with 610 ms and no violation. That run shared
its CPUs with test suites, and is invalid: generator lag was 34 ms at p99, and steady visibility 129 ms. The windows after the
restart began had 237 to 610 ms, and those just before it up to 393 ms.

Its events then ran in three parts at the same scale and spacing, on ten reserved cores of a shared machine, without a violation.

| Events | Commit | Worst window | Steady | Catch-up | Verdict |
| --- | --- | --- | --- | --- | --- |
| Rerank to cold cache | `be93947` | 43 | 13 | 18 | Passed |
| Clock steps to pause | `f0d69f2` | 91 | 12 | 89 | Passed |
| Power loss to the loss of all power | `11bca4b` | 253 | **46** | **2,261** | Failed. Invalid: generator lag of 10 |
| The same | `c201cc6` | 207 | **37** | **2,277** | Failed. Invalid: generator lag of 7.6 |

The last part has only 10 s of steady time, half of it on JVMs that had run for under a minute. Its generator lags while all
nodes are down. The catch-up figure equals a reader's response timeout of 2 s plus the retry delay, as for a connect to a machine
without power. Such connects are a larger share of a part than of the whole, so only a whole run gives the workload's verdict.
