# CPU use of an idle node

## Problem

An idle node took 3.3% of a core, against a limit of 3% and a goal of 1%. Of its 250 wake-ups/s, 106 were the shard
loop's, 98 were ZGC's director thread's and 20 were the watchdog's. The figures here are percent of one core, as the mean of
three nodes on a shared machine with a load average of 40 to 95. [The manual](../docs/scale.md#an-idle-node) has the method.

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

## Result

`bf4af1a` without and with the change of `d114c41`. Three pairs of clusters ran at once, each pair on its own four CPUs.

| | Before | After |
| --- | --- | --- |
| CPU in the second minute | 3.71, 3.43, 3.81 | 2.96, 3.16, 3.23 |
| CPU in the seventh minute | 2.44, 2.41, 2.55 | 1.93, 1.99, 2.02 |
| Wake-ups/s in the seventh minute | 232, 234, 238 | 140, 141, 143 |
| Largest resident set after seven minutes, MiB | 267, 256, 256 | 205, 199, 216 |

The likely cause of the memory gain is that the thread list no longer produces garbage. Absolute figures follow the host's
load: earlier runs of the old version took 4.6 to 4.9 in the second minute, and 3.2 in the sixth. Under HTTP load the
director's slack returned to 50 µs, and afterwards to 200 ms.

## Without privileges

The timer slack needed `CAP_SYS_NICE`, and left with the thread governor in `dd829d6`. An unprivileged node then took 3.6 to
4.6 in its second minute, depending on the host's load, and the shard loop was 57% of that.

| Option | Outcome |
| --- | --- |
| Idle groups stop ticking | Not built. The first write after a leader's silent loss would have to detect it |
| An idle leader announces a heartbeat every 200 ms | Not built. It changes the frame format, and leaves little of the 500 ms for a failover |
| After 30 s without a write, tick every 100 ms instead of 25 (`f30722b`) | Chosen |

100 ms is below the failure timeout, so a busy peer needs no notice. A long tick counts as 25 ms of silence, which can only delay
a timeout, and the first overdue heartbeat restores the short tick. `IdleNodeTest` holds an idle failover to 350 ms.

Both versions ran side by side as an unprivileged user, on four CPUs of a busy host:

| | Before | After |
| --- | --- | --- |
| CPU in the second minute | 4.60, 4.61, 4.61 | 3.65, 3.07, 3.14 |
| CPU in the third minute | 3.61, 3.60, 3.62 | 2.43, 2.83, 2.58 |
| CPU in the fifth minute | 3.06, 3.22, 3.12 | 2.22, 2.12, 2.13 |
| The shard loop in the fifth minute: CPU, wake-ups/s | 1.75, 108 | 0.96, 50 |

## The second minute

On a four-core VM, `b3dd873` took 3.1 to 3.4 in its second minute and 2.5 to 2.8 in its third. A quarter of that minute is the JIT
compiler, because periodic code reaches its thresholds then. Jackson had the most compiled methods, for the metadata relay's keepalives.

| Option, side by side with the old version | Before | After | Kept |
| --- | --- | --- | --- |
| Four times the C2 thresholds | 3.21, 2.89, 2.88 | 3.04, 2.93, 3.06 | No. The loop loses what the compiler saves |
| The same, and a tenth of the C1 thresholds | The same run | 2.52, 2.73, 2.49 | No. It changes the warm-up under load, which was not measured |
| Empty keepalive frames (`c599a12`), and idle groups tick every 500 ms (`6f61cd5`) | 3.12, 2.89, 2.78 | 2.67, 2.48, 2.48 | Yes |
| The same at `22d5ac1`, on a quieter host | 2.56, 2.28, 2.26 | 2.23, 2.23, 2.08 | |

The two kept changes were not measured separately, nor on the four-core VM. Heartbeats keep their interval, and `IdleNodeTest` its limits.

## What remains

Three unprivileged nodes at `22d5ac1` divided their time like this:

| Minute since the start | Memory | CPU | Shard loop | ZGC's polling thread | JIT compiler |
| --- | --- | --- | --- | --- | --- |
| 2 | 169 to 182 MB | 2.1 to 2.2% | 0.9 | 0.4 | 0.5 |
| 3 | 171 to 182 MB | 2.1 to 2.3% | 0.9 | 0.5 | 0.4 |
| 5 | 160 to 164 MB | 1.9 to 2.1% | 0.7 | 0.5 | 0.3 |

The second minute took 2.5 to 2.7% while the host was busier.
ZGC's director alone takes 0.4 to 0.8, so 1% needs another collector as well as groups that stop ticking.
