# Random workloads

## Problem

The fixed workloads leave 30 s or more between faults. Real faults overlap, and some combinations rightly stop a shard.

## Choice

`draw-workload` prints an ordinary workload file, so a failing seed can be edited and kept. The exempt windows come from the nodes' reports,
because a grace period in the file would have to guess the duration of a recovery. A node that is only slow to report still counts as a voter.
Otherwise an overload would exempt itself.

## Runs

Each seed ran once at `--scale 0.15 --warmup 25`, with a fifth of Saltgrove's open streams, on three nodes with two CPUs each and a shared host.
That is 60% of the intended load per core. No run had a violation or an exempt window.

| Seed | Worst window p99, ms | Events in that window | Finding |
| --- | --- | --- | --- |
| 2 | 1,188, invalid | An added machine | It shared the generator's CPUs. Later, the rolling restart of a machine without power failed the run. Both were errors of the bench, whose fixes have not been run |
| 3 | 510 | A power loss | The election came 0.2 s later than in the run's other outage, which matches the failure detector's allowance for late loops |
| 4 | 6,914 | CPU contention, a pause and a slow disk, on three machines | Every majority included the starved node. A later window had 971 ms, as a rebuilt node regained its leaderships |
| 5 | 219 | A power loss and failing attempts | |
| 6 | 299 | A pause and a clock step | |
