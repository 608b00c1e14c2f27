# One order of priority

## Problem

At half load on twelve cores, a failure or a returning node collapsed the commit p99 for 15 s in two of three runs. A trace had found
three mechanisms that multiplied a shortage of CPU:

- Each loop had its own probe, and refused opens whenever it ran late, although reconnecting readers had made it late. The opens then
  queued in the clients. In one window, 78 of the slowest 79 commits had waited for their open or their predecessor.
- After an election, about 500 reads of connected readers shared six slots with all new readers, and each needed two turns of the late loop.
- Overdue keep-alives entered the queue of the commits, which then waited up to 1.6 s.

## Design

`CpuPressure` replaces a `SaturationMonitor` per I/O loop and a `LoopDelayProbe` per loop. The loops of a node compete for the same CPUs, so an
earlier trial that protected one loop only starved the others. Refusing opens is now the last step of that one signal.

Linux's run-queue wait was not used as a separate input. A loop's busy time already includes it, and busy time also exists in the simulation
and on other systems.
