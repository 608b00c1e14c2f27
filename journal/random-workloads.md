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

## What is drawn

| Part | Content |
| --- | --- |
| Ordinary load | 70% of the base's appends and readers, on the base's `server_cores` |
| Short attempts | They have 1 to 5 records, and replace 2 to 25% of those appends. Each of their appends counts as 2.5 |
| Hot streams | 2 to 20 streams with 100 to 1,000 appends/s in parallel steps, and 30 to 500 readers. Not scaled |
| Long histories | 20 to 100 streams with a median of 500 to 5,000 records, which 10 to 100 readers read again every few seconds. Not scaled |
| Events | Two outages in 100 s. Up to three other events of any kind start during each, or up to 2 s before it |
| Limit | `majority_window_p99_ms = 500` |
