# CPU use of an idle node

## Problem

An idle node took 3.3% of a core, against a limit of 3% and a goal of 1%. Of its 250 wake-ups/s, 106 were the shard
loop's, 98 were ZGC's director thread's and 20 were the watchdog's. The figures here are percent of one core, as the mean of
three nodes on a shared machine with a load average of 55 to 95. [The manual](../docs/operations.md#an-idle-node) has the method.

## Options

Each row gives the affected thread in the second minute after the start, in three runs.

| Option | Before | After | Kept |
| --- | --- | --- | --- |
| A timer slack of 200 ms for the director while the node is not busy: 5 wake-ups/s | 0.57, 0.54, 0.59 | 0.03 each | Yes |
| The thread governor stops listing the threads of a node that is not busy | 0.06, 0.05, 0.05 | About 0.01 | Yes |
| The 100 ms shard and planner timers share the replication tick's wake-up: 7 to 14 wake-ups/s fewer | 2.46, 2.57, 2.62 | 2.52, 2.44, 2.59 | No |

The director's 100 Hz is a constant in HotSpot. Each sample of the allocation rate also notifies the thread, so a burst
does not wait for the timer. Setting another thread's slack needs `CAP_SYS_NICE`. The launcher could set the slack
without it, but every JVM thread would inherit it.

The guess that the shard loop's cost follows its wake-ups was wrong, so the shared timer was never committed. In a
profile, waiting and waking take only 23% of the loop's time. Receiving frames takes 22%, sending heartbeats 15%, and the
rest of the periodic tasks 27%.

## What remains

The shard loop takes 1.8 after five minutes and the watchdog 0.2. The JIT compiler takes about 1 in the second minute and
0.3 in the sixth. Reaching 1% needs fewer heartbeats and ticks, which would slow failure detection, and was not tried.
