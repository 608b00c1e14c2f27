# Bursts of connections

## Problem

In the best [run at half load](half-load-faults.md#one-node-per-machine), the retry storm had a commit p99 of 285 ms, and the second to fourth windows of the
power loss had 391, 627 and 311 ms. Another run collapsed with 3.6 million failed connections. We blamed the nodes' accepts and the readers' reconnects.

## Trace

Three nodes with two CPUs each ran at scale 0.12 to 0.2, beside a generator on three CPUs of a busy VM. Each commit was timed by stage, and a probe socket on each loop
measured how long ready input waited. No earlier figure had included that wait.

| Moment, at scale 0.18 | Commit p99, ms | A `prepare` on its node, p99 | Input wait of the nodes, p95 | The generator's largest lag | Its input wait, p95 |
| --- | --- | --- | --- | --- | --- |
| 4,754 connects of new workers | 213 | 13 | 2 | 43 | 41 |
| Later in that storm | 191 | 10 | 1 | 21 | 68 |
| 8,900 readers reconnect after a power loss | 28 to 74 | 14 to 55 | 1 to 4 | 7 to 13 | 1 to 17 |
| 2 s into a pause | 1,679 | 37 | 37 | 43 | 207 |

Most slow commits had waited in the generator, which reported little lag.

## Causes

| Cause | Evidence | Change |
| --- | --- | --- |
| The generator ran up to 4,096 timer actions for each poll of 128 sockets. Its backlog formed in the sockets, where a commit waited up to three times | The table above | 48 actions for each poll. In a saturated run, the commit p99 then equalled the lag, with input waits mostly under 25 ms |
| Its readers timed out while their data waited in that backlog, and reconnected | With input waits of 2 s, 13,000 connections failed per second, and the run never recovered | Timeouts and hedges first wait for `InputBarrier`. With the same waits, no connection failed |
| Linux tries all even ephemeral ports first. Only readers' sockets avoided that | In a script, a connect to a port that accepts nothing took 12 µs up to 22,000 sockets, and 1.8 ms at 24,000. A stopped node collects that many, and all 3,125 workers reconnect to it every 4 s | Workers' sockets use the whole range too: 15 µs at 26,000 |
| A new worker's standby resolver connected to every replica of its four leases at once | All 4,754 connects fell into one half second | A resolver starts after up to 2 s. Half of the connects then came later; attempts cause the others |

Reader moves did not feed that collapse: its connects about equalled its failed connections, and a node under pressure accepts no moves.

## What failed

- A random time of 3 to 4 s, or 4 to 5 s, after which a client closes a silent connection. The first changes when an expired token is replaced, and the second
  delays the timeout of a stalled read. It would have spread about 35 ms of work for each generator thread.
- We suspected deoptimization. Interpreted and C1 code rose from 3% of the loops' time to 8% for two seconds after a power loss.
- We suspected that safepoints wait for threads of low priority. None took over 5 ms while the VM had its CPUs.
- The shard loop's background tasks take 1.4% of a CPU for three nodes, so deferring them would gain nothing.

## Result

In [the next runs at half load](huge-pages.md#at-half-load), the generator's lag p99 was 1 to 2 ms in the second to fourth windows of the power loss, against 30 to 260 ms before.
Those windows had a commit p99 of 51 to 169 ms in the two undisturbed runs with huge pages. The four changes were measured there only together, and on another VM.

In single runs of a retry storm at scale 0.17, on a contended host, the bound on timer actions alone took the storm's two windows from 567 and 619 ms to 198 and 294.

The storm's remaining wait is now in the nodes. Ready sockets of their I/O loops waited 105 to 135 ms, while tasks waited under 45 ms, and `CpuPressure` measures only the latter.

## Not settled

We tried giving acknowledgements and provisional events a sixth of the I/O loop instead of a third while a poll leaves sockets ready. One node on two CPUs carried a half-load node's
readers and workers with 1.6 times its appends. Its loop reached 94%, but its input waited at most 17 ms. The storm's window had 55 ms without the change, and 45 and 152 ms with it.
That load does not reproduce the wait, so the change was dropped. It needs a run at half load, and would lengthen provisional delays, which already exceed 500 ms in some windows.
