# Commits on a node without spare CPU

## Problem

`saltgrove-faults.toml` at scale 0.15 (`1e1737b`, quiet VM) had 721 ms in the window 10 to 15 s after a restart. At scale 0.22,
on a machine that lost 2 to 3 cores to its hypervisor, the cluster collapsed before the first fault and never recovered.

Two survivors of three nodes must carry on four CPUs what took 4.2 to 4.9. Every delay followed a rate, so a saturated node
batched no more than a busy one. Two details in the code could make overload feed itself:

- A poll read all ready input, but writes got 0.25 ms per poll.
- Keep-alives waited in the slowest queue, and a reader that misses one reconnects. The accept threads did take three times
  their usual CPU.

## Runs

Unless a row says "quiet", the machine was shared, and an append cost 20 to 30% more CPU than on the quiet VM. Those runs
had one power loss of 20 s, logged counters, and skipped the final read-back. Each is a single run, and none had a violation.
Latencies are commit p99 in ms.

| Version | Scale | Power loss | Worst after the restart | Note |
| --- | --- | --- | --- | --- |
| `1e1737b` | 0.15 | 163 | 721 | Quiet, full file. Steady 36 |
| `8cafdbc` | 0.22 | Infinite | Infinite | The collapse above. Invalid |
| Only the saturation level, longer write slices and earlier keep-alives (`e26df5d`) | 0.2 | 381 | 4,522 | Invalid |
| Also the outage log (`3d0f37b`), bulk read threads (`d8c972c`) and [paced leader return](leadership-balance.md) | 0.16 | 340 | 332 | Invalid |
| The same (`be93947`) | 0.2 | 342 | 1,081 | Quiet, full file. Pause 397, steady 63 |
| Also the check of the apply backlog (`b947a9b`) | 0.16 | 363 | 416 | Invalid |
| Also C1 at full priority (`22d5ac1`) | 0.2 | 338 | 309 | Valid |
| The same | 0.15 | 108 | 187 | Quiet, full file. **Passed**: worst 244, in the partition; steady 20.6 |

Scales and machines differ between the rows, so they do not give each change's own gain. The evidence for each cause follows.

## Causes and changes

**No CPU to spare.** The [saturation level](../docs/delays.md#saturation) holds the survivors' I/O loops near 90%. At scale 0.2,
two nodes then carried the load on 3.8 cores with a commit p99 of 56 to 89 ms, once the readers had moved. Acknowledgements
took 180 ms and provisional records 360. Response time was rejected as the signal: a slow fsync would raise the delays, and
cost the steady acknowledgement limit. The three parts of `e26df5d` were not measured separately.

**The restart outlasted the log.** 512 MiB is about 22 s of log at scale 0.2, and the node was away for 26 s. It copied two
shards by snapshot, and the 4,522 ms fell into that copy. With the outage log, no busy shard needed a snapshot again.

**Reads took the shard loop's CPU.** During that copy and during reconnects, read threads used 25 to 34% of a CPU, and the
shard loop waited for it half of the time. [Bulk reads](reconnect-storm.md) now have their own threads at nice 10.

**Listings could block reads.** Resolver scans shared a leader's read slots, and a resolver whose page is late sends more
scans to the same shard. In one collapse, scans were 30 s old while neither loop was busy. Scans now have their own slots and
larger slices. That symptom did not return, but it was never reproduced on purpose.

**Leadership returned to a follower that had not applied its log.** "Keeping up" ignored up to 8 MiB queued in the state
machine, which is 2 s of a shard's traffic, and a new leader serves nothing before that is applied. This was found by reading
the code. In two traces the handover came within 1 s of the end of the replay. The bound is now 512 KiB.

**The new leader ran in the interpreter.** After a handover its shard loop was saturated for 1.0 s. Both compilers were at
nice 10, so the slow loop starved the compiler that would have made it fast. With C1 at nice 0, that phase took 0.7 s at a
25% higher load.

**The fault injector made garbage.** It copied each disk write to the heap, an estimated 56 MB/s per node at scale 0.2. It now
uses pooled buffers (`a6cfdb4`). This was not measured alone.

A wrong guess: that all workers connect at the handover. They had connected seconds earlier.

## The event hold

Provisional events were held for 40 ms from 10,000 events per second, which cost the provisional limit at scale 0.25. The
hold now starts at 14,000, or with saturation. At scale 0.1 the provisional p99 fell from 65 to 40 and 42 ms. The extra
writes cost an estimated 3% of a CPU per node at scale 0.25.

## Scale 0.25 does not pass

With 20,000 descriptors per process, two survivors hold the readers of scale 0.2 at most. Four nodes do not help, because the
machine with two of them may fail. Six full nodes [overload six CPUs](cpu-reservation.md).

`c729e39` gives each machine one storage node and one drained node, which only serves readers. That carries scale 0.25 in a
valid run, but on 5.6 cores, and the two processes of a machine cannot reserve a CPU. The commit p99 was 70 ms before the
fault, 594 ms in the power loss and 2,802 ms after leadership returned.

The pass needs about a quarter less CPU per append, and none of these changes saves any. Socket calls take half of an I/O
loop, and no other method takes over 1.5%. At scale 0.16, a node received 13,000 frames for 16,500 appends per second.

## Tried without a gain

- `-XX:ZAllocationSpikeTolerance=0.5` on one node of three: seven collections, as on the other survivor.
- Scheduler time slices. A C program measured for how long two background threads ran on one CPU while a loop was
  runnable, once per setting on a busy machine. Only the weight matters much, so no native call was added.

| Background threads | Mean, µs | p99, µs |
| --- | --- | --- |
| Nice 5 | 256 | 5,596 |
| Nice 10 | 94 | 2,057 |
| Nice 10 with slices of 6 ms | 79 | 1,629 |
| Nice 10, and slices of 1 ms for the loop | 62 | 1,270 |
| Nice 19 | 37 | 1,042 |

## Not tried

- Synthetic traffic to compile the leader's code on a follower. Catch-up leaves no CPU for it until the handover is due.
- Moving readers back to a restarted node. At scale 0.2 the survivors' I/O loops stay 89% busy, against 58% on that node.

## Cost without faults

**Fault-free Saltgrove at scale 0.25 got worse.** One run of `417fb7b` used 4.89 of six cores, had a commit p99 of 20.7 ms, and missed
only the provisional limit, with 102 ms. [Two runs of `07f67ff`](../docs/performance.md#saltgrove) on another VM used 5.2 cores, and missed
the acknowledgement and provisional limits about twofold. The versions were not alternated. The saturation level probably rises
in steady state at this load, but it was not logged.

Scale 0.5 at `4d106b1` collapsed before its first measured window, and was stopped during the read-back. That commit retained too
much log (fixed in `524173e`), and the VM's CPUs waited 915 s in total for the host. `07f67ff` carried the same load on another VM.
