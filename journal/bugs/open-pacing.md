# Refused opens that kept a client from catching up

Found by a model-run review of the overload control, which looked for the cause of a [16 s stall](../event-loops.md) and a [collapse](../half-load-faults.md).

## Symptom

`OpenPacingTest` runs the Java client against scripted leaders, in virtual time.

| Case | Before | Now |
| --- | --- | --- |
| One shard refuses opens, and another on the same node accepts them | 1 of the other shard's 267 opens succeeded in 7 s | Each takes under 10 ms |
| One stream's opens are refused | None of the other 499 succeeded in 7 s | Each takes under 1.5 s |
| 100 tasks/s with a 10 s task timeout, an outage of 40 s, and then capacity for 200 opens/s | No task completed in the next 90 s, and 13,000 were pending | Fewer than 10 are pending |

## Cause

`OpenPacer` had one window per node, which refusals shrank to one open. A refused open kept that window until it succeeded or timed out after 30 s.

Its queue was FIFO. Once the wait exceeded the engine's task timeout, every open that it sent belonged to a dead attempt, and the retries kept the queue that long.

## Fix

Each shard has its own pacer. A refused open returns to the head of the queue after its backoff. The queue is LIFO while its head has waited for over 1 s.

## Cost

The oldest attempts of a backlog get only the spare capacity, so they wait longer, and more of them reach the request timeout. A node that refuses all opens gets
one window of resends per shard that it leads.

## What was not reproduced

Saltgrove ran at scale 0.045 before the fix, with three nodes and the generator on two cores, through a pause of 10 s and a power loss of 20 s. The cores were
saturated. The commit p99 reached 17.6 s in the warm-up, 4.1 s after the pause and 7.9 s after the restart, and each time fell below 1 s again. The
generator's engine does not time out a slow attempt, so the FIFO queue does not explain the collapse at half load. The shared window may explain the 16 s stall,
but no run shows that.
