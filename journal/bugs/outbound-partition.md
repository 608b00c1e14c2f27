# Readers of a node that cannot send

Found by the benchmark's [random workloads](../random-workloads.md).

## Symptom

When only a machine's outbound packets to its peers were lost, its readers needed 5.3 s to catch up elsewhere, against a limit of 3 s.

## Cause

The node still received heartbeats, so it counted as isolated only when its peers closed their silent sessions after 3 s.

## Fix

Each frame says whether the recipient has timed out at the sender. A peer that has said so for 200 ms plus a round trip does not count toward the majority that keeps
a node from being isolated. That delay lets a node that resumes from a pause answer first. Elections do not use the flag.

## Cost

One byte per frame. A node that leads no shard still needs up to 1.5 s, because another follower expects only one heartbeat per second from it.

## Test

`FailoverTest.nodeThatOnlyReceivesIsIsolated` took 2,998 ms before the fix. Its limits are 500 ms for a leader and 1,500 ms for a follower.
`nodeThatResumesFromAPauseIsNotIsolated` covers the delay.
