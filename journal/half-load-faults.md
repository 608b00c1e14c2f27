# Faults at half load

## Problem

`saltgrove-faults.toml --scale 0.5 --machines 6` must hold 250 ms in its worst window on twelve cores. Its survivors need 18,125 sockets each, so the
benchmark starts two nodes per machine, of which one only serves readers. Such nodes cannot reserve a CPU, and each compiles its own code. We expected six nodes to do better.

## Runs

The short schedule has 30% of the streams, a loss of 80% of the workers at 5 s, a power loss at 35 s for 15 s, and a pause at 100 s. Figures are the commit p99 of the worst
5 s window in each phase, in ms. No run reported a violation.

| Commit | Nodes | Schedule | The VM's wait for its host, s | Retry storm | Power loss | After the restart | Pause |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `2709d48e` | 12 | Short | 6 | 589 | 442 | 485 | 206 |
| | | | 1 | 317 | 294 | 218 | 134 |
| | | | 1 | 387 | 240 | 141 | 173 |
| Near `a9955a55` | 6 | Short | 71 | 309 | 1,876 | 1,917 | 639 |
| | | | 3,876 | Collapsed in the warm-up | | | |
| | | | 167 | 201 | 395 | 464 | 112 |
| `a7ac559d`, with small pages | 12 | The file's, on a slower VM | Not measured | 913 | 4,653 | 2,310 | Collapsed |

The waits of the six-node runs include an ingest trial before each. The last run had also fallen 28 s behind in its warm-up, as both versions did on that VM earlier.

Six nodes had better steady windows, 18 to 25 ms in the best run. Their readers needed 11 and 19 s to fail over, probably because the survivors reached the limit on descriptors.

A trace of the retry storm on three nodes at scale 0.22 showed no commit waiting over 12 ms in any stage of the traced node while 1,100 workers connected to it. The generator's own
lag was 14 to 34 ms around the storm, so part of that window may be the generator's.

## Choice

The default of twelve nodes stays. The cause of the slow windows is a lack of CPU: the steady load takes 9 to 10.5 of the twelve cores. It is unknown whether the readers'
shorter timeouts prolong a collapse.

## An earlier series

Commit `cf29cf1` alternated with release 0.1.0 at scale 0.15 on three machines, through a power loss, a pause and a partition. Its worst windows were 188, 202 and 152 ms,
against 2,179, 303 and 281. One later run near `2ad98592`, with a retry storm and a power loss on a busy machine, had 185 ms.

## Ingest

`ingest.toml --rate 780000 --ramp true --duration 15 --threads 18` ran before each six-node run, alternating with release 0.1.0. The release passed once, with 107 ms, in the only trial in
which the VM did not wait for its host. The new code failed all three, which led to [small pages](huge-pages.md). With those it still failed two trials on the slower VM: one in the ramp, and one with
7.6 s at 6.7 µs per append. The release passed between them, with 291 ms at 5.5 µs. On ZGC the new code had 930 ms at 6.3 µs. This regression is unresolved.

## One node per machine

The command of the problem, with `--duration 235`, ran alone on 32-core VMs. The first six runs alternated. No run reported a violation.

| Commit | Nodes | The VM's wait for its host, s | Retry storm | Power loss | 20 to 40 s after the restart | Pause | After the pause | Readers' failover p99, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `7e961578` | 12 | 158 | 8,094 | 4,096 | 1,106 | Infinite | Infinite | 40 |
| | | 22 | 506 | 514 | 1,327 | 2,916 | 401 | 5.9 |
| | | 3 | 467 | 7,832 | 1,204 | 22,413 | 15,794 | 9.0 |
| `ab9e5376` | 6 | 6 | 338 | 391 | 444 | 342 | 129 | 31 |
| | | 7 | 475 | 614 | 15,401 | 186 | 3,195 | 31 |
| | | 9 | 311 | 385 | 15,794 | 143 | 9,372 | 31 |
| `c5551dbc` | 6 | 914 | Collapsed in the warm-up, with 3.6 million failed connections | | | | | |
| The same, with `-XX:+AlwaysPreTouch -XX:+UseTransparentHugePages -XX:ShenandoahGarbageThreshold=80` | 6 | 4 | 285 | 627 | 230 | 285 | 171 | 2.9 |
| `75467e12` | 6 | 3,556 | Timed out | | | | | |
| | | 2,185, invalid | 408 | 2,081 | 2,671 | Infinite | Infinite | 29 |
| | | 600, invalid | 295 | 455 | 1,540 | 168 | 233 | 2.8 |

So the second node per machine was the wrong guess: six nodes take about 1.5 cores less. Their two collapses began when leadership could return to the failed node, and their
readers lacked descriptors. `c5551dbc` has [the warm-up](leadership-balance.md#the-warm-up), [the order of priority](order-of-priority.md) and [reader balancing](reader-balancing.md).
Its two rows are single runs, and the first was the first on its VM, whose host backs memory on demand. They do not show what the JVM options gain.
The last three runs had a contended host, so no valid run with the default options exists for these changes, and a regression is not excluded.

On an uncontended host, the first window of the power loss was always better than the next three, in which the generator itself lagged by 45 to 164 ms. With the JVM options they were 84, 391, 627 and 311 ms.
The generator's readers retry and hedge against the stopped machine then, so that part may be the generator's.

## The whole schedule at `a326a130`

The command of the problem ran with default settings on 32-core AMD EPYC VMs. The plan was to alternate three times with release 0.3.0. **Only one run is usable, and there is no comparison.**

Our timeout of 520 s ended the release's first run during its read-back, and our script did not delete its data. The disk then filled. A later run showed that one run takes 55 GiB of a VM's 80 free ones.
Delete `/tmp/epochstream-bench-*` before each run, and allow more time.

| Run | Version | The VM's wait for its host, s | Result |
| --- | --- | --- | --- |
| 1 | 0.3.0 | 22 | Timed out in the read-back, without a report |
| 2 | `a326a130` | 5 | Valid, no violation. Acknowledgements took up to 59 s from 195 s on, commit latencies were infinite from 260 s on, and 1,524,368 streams could not be read back |
| 3 | 0.3.0 | 3 | `STORAGE_FULL`, and timed out without a report |
| 4 | `a326a130` | 2 | `STORAGE_FULL` in the preload |
| 5 | 0.3.0 | 65 | The preload committed nothing, and connections to the nodes failed |
| 6 | `a326a130` | 2 | The same |
| 7, on a new VM | `a326a130` | 87 | Valid, no violation, complete. It missed the window limit and the steady limits |
| 8 | `a326a130` | | The VM failed, without output. The cause is unknown |

Run 2 probably ran out of disk space too. Neither its log nor its free space was kept, but a [full disk](full-disk.md#one-disk-for-all-nodes) reproduces its symptoms. Each figure below is the p99 of the phase's worst 5 s window, in ms.

| Phase | Seconds | Run 7: commit | Provisional | Acknowledgement | Run 2: commit | Provisional | Acknowledgement |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before the faults | 0 to 30 | 29 | 228 | 147 | 27 | 168 | 77 |
| Retry storm | 30 to 80 | 247 | 518 | 287 | 125 | 319 | 211 |
| Workers' pause | 80 to 140 | 38 | 206 | 144 | 45 | 226 | 138 |
| Power loss | 140 to 160 | 181 | 403 | 241 | 140 | 426 | 211 |
| After the restart | 160 to 210 | 627 | 590 | 438 | 1,712 | 1,303 | 59,000 |
| Server's pause | 210 to 220 | 754 | 696 | 569 | 1,270 | 999 | 48,000 |
| After the pause | 220 to 260 | 187 | 606 | 344 | 1,352 | Infinite | Infinite |
| Partition | 260 to 275 | 281 | 500 | 324 | Infinite | Infinite | Infinite |
| After the partition | 275 to 330 | 481 | 598 | 440 | Infinite | Infinite | Infinite |

Run 7 carried 193,000 appends/s on 9.3 cores, with one unexplained election. The failed machines' readers needed 3.5 s at p99, and 3.3 s in run 2.
Seven of its 66 windows exceeded 250 ms, and two exceeded 500. Five of the seven came after a node's return, and were not traced. The generator's lag p99 exceeded 5 ms in three windows, with 54 ms in the retry storm.

## Three runs at `47ddc131`

This commit has the [send thread](send-thread.md) and the changes for a [returning node](returning-node.md). It alternated with release 0.3.0 on one 32-core AMD EPYC VM, with default settings, and the release ran first.
The release had `--duration 235`, so that all six runs fit in an hour. A script touched 64 GiB of memory once. Before each run it deleted the earlier data, synced and waited 6 s, which left 80 GiB free.
These were the only runs, and none reported a violation or a failed server. [Performance](../docs/performance.md#faults) has the phases.

| Run | Version | The VM's wait for its host, s | Worst window, ms | Its start, s | Worst in the first 235 s | Steady acknowledgement; provisional p99 | Unexplained elections |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1, invalid | 0.3.0 | 6 | Infinite | 210 to the end | Infinite | 305; 375 | 1 |
| 2 | `47ddc131` | 15 | 709 | 200 | 709 | 365; 434 | 1 |
| 3 | 0.3.0 | 2 | 1,376 | 210 | 1,376 | 243; 350 | 1 |
| 4 | `47ddc131` | 9 | 1,851 | 300 | 162 | 145; 194 | 0 |
| 5 | 0.3.0 | 2 | 3,146 | 65 | 3,146 | 246; 350 | 2 |
| 6 | `47ddc131` | 84 | 459 | 280 | 317 | 145; 206 | 1 |

The release ran twelve nodes, which is its benchmark's default, and the new commit six. This is the new commit's commit p99 in ms, for each 5 s window:

```text
Start  0 s: retry storm at 30, workers' pause at 80
Run 2  34 28 27 27 30 28 42 62 214 27 28 25 27 29 28 28 30 23 26 28 28 25 31 23 25 24 29 29
Run 4  36 26 35 29 41 28 36 30 130 23 24 24 24 22 22 23 31 20 23 22 23 20 31 20 22 24 23 25
Run 6  32 31 31 34 65 35 32 86 317 32 32 26 29 24 28 24 31 22 29 29 21 22 23 20 20 21 20 21
Start  140 s: power loss until 160
Run 2  171 35 33 29 62 110 71 33 36 69 46 168 709 483
Run 4  138 31 34 30 51 162 106 31 39 101 39 42 45 34
Run 6  101 119 29 26 32 32 38 270 42 72 38 30 31 109
Start  210 s: pause until 220
Run 2  311 45 40 48 73 143 54 26 28 26
Run 4  119 29 69 64 130 66 26 23 25 24
Run 6  187 26 55 58 25 24 138 148 22 20
Start  260 s: partition until 275
Run 2  330 47 336 57 41 32 28 34 96 74 28 23 25 29
Run 4  109 100 163 53 42 42 38 285 1851 256 25 24 27 30
Run 6  213 34 24 379 459 118 23 21 23 20 20 79 74 33
```

**No run held 250 ms, and one held 500.** A single shortened run had shown 189 ms, which did not predict these. The first window of a machine's failure had at most 213 ms in seven of nine cases.
Each run's worst window came after a return, in an episode of 15 to 20 s in which acknowledgements were slow too, and the generator's lag p99 was 1 ms.
The runs were not traced. The shared disk's slow periods and a handover to the returned node are both possible causes.
The generator's lag p99 exceeded 5 ms only in the storm's worst window, with 20 to 55 ms, and at 110 s, with up to 12 ms.

## A quarter of the load at `76177d6b`

`saltgrove.toml --scale 0.25 --duration 45` ran beside release 0.3.0, on 16 CPUs each. [Performance](../docs/performance.md#saltgrove) has these three pairs, which were the only ones.
The series of `c4ff9fe9` had the same method on another VM, without touching the memory first. Latencies are p99 values in ms.

| Series | The VM's wait for its host, s | CPU per append, µs | Commit visibility | Acknowledgement | Provisional record | Runs that passed |
| --- | --- | --- | --- | --- | --- | --- |
| `c4ff9fe9` | 73, 2, 1 | 44.8, 42.4, 40.2 | 31, 22, 21 | 76, 47, 46 | 118, 53, 50 | 2 |
| 0.3.0 beside it | | 48.7, 45.8, 42.8 | 348, 26, 23 | 274, 55, 49 | 446, 97, 94 | 0 |
| `76177d6b` | 120, 5, 10 | 48.8, 45.3, 46.1 | 36, 25, 25 | 81, 73, 51 | 116, 111, 81 | 0 |
| 0.3.0 beside it | | 50.2, 46.9, 48.2 | 45, 26, 29 | 81, 77, 84 | 177, 177, 190 | 0 |

The release was slower on the second VM too, which may explain the missed limits. But the ratio of CPU per append rose from between 0.92 and 0.94 to between 0.96 and 0.97, so **a regression of about 3% is not excluded**.
The two commits were not compared directly. The last run missed the acknowledgement limit by 1.2 ms, and the commit limit in three of five reader groups, with 25.3 to 30.6 ms.
