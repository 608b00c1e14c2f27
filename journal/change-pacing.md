# Pacing the changes of a repair

## Problem

On one-core machines with three nodes each, the loss of 5% of the machines did not stand out, but the repair did: its worst
5 s window had a commit visibility p99 of 762 ms on 100 machines and 565 ms on 1,000. The limit is 500 ms.

## Cause

The first guess was the leadership transfers, some of which had taken over a second and needed a second election. They were
a symptom.

The delay was reproduced on one shared host: 12 machines of three nodes, two machines per CPU, `many-machines.toml`, and
one machine suspended. The worst window, at 610 ms, had no transfer at all. In it, 18 snapshot copies started within 0.7 s.
Each needed over half a second to get its first reply, and the nodes loaded up to 800 classes a second, mostly lambdas
that had never run. Every membership change also writes a checkpoint on each member. Four seconds later, with free CPUs,
twelve transfers took 7 to 71 ms each.

Placement causes the concentration. A lost machine's shards all lie within a few ring positions, so their sources and
their new replicas are on the same few machines. The limit of two copies per node does not see the machine's other nodes,
and the byte throttle does not apply to copies of a few hundred kB.

## Options

| Option | Outcome |
| --- | --- |
| The controller issues a few plans at a time | Not built. It would have to track moves in flight, and one blocked move would hold up the rest |
| A longer election timeout after a transfer | Not built, once the transfers proved to be a symptom |
| Each leader waits for a random time, up to one second per unfulfilled plan on its group's busiest machine | Chosen (`447c118`) |

Every node already has all plans, so `ChangePacer` needs no message. The first two plans add no delay, and the delay is at most 12 s.

## Result

One run each. The earlier run on 100 machines was at `2fa035f`, so only the first row isolates the change.

| | Before | After |
| --- | --- | --- |
| Worst window on one host | 610 ms | 241 ms |
| Worst window on 100 one-core machines | 762 ms | 352 ms |
| From the loss until all replicas were rebuilt there, with a repair delay of 15 s | 28 s | 33 s |

The run on 1,000 machines was not repeated.
