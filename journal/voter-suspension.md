# Restarting beside a dead voter

## Problem

A restarted replica [waited for every other voter](recovery-rule.md). One lost machine and one restart therefore stopped
shards, and the controller with them, until an operator forced their recovery.

## Options

Only the last option was built. The others were rejected by argument.

| Option | Assessment |
| --- | --- |
| A stopping node leaves a witness of its log end with one peer | It does not cover crashes |
| Demote the dead voter to a learner | Each promotion needs an announcing entry, and the controller would try to undo the demotion |
| Let the restriction expire after a time | The guarantee for old disks would rest on clocks |
| Suspend the voter: it stays in the membership, but counts in no quorum | Every quorum is still a majority of all voters, so Raft's proof applies. The controller needed no change |

## The cost is unavoidable without clocks

Suppose that C restarts and reaches only B. B cannot distinguish a dead A from this history: B was cut off, A and C
committed entries, and C lost its disk. So B can vouch for C only if C has promised to form no quorum without B. If B then
fails, A and C must wait for it.

The first delay was 5 s. Two existing scripts met this cost, in `RecoveryTest` and `SplitDurabilityTest`. Both still do, as expected
failures, and pass without suspension. These rules limit the cost:

- A silent node gets 10 s. An exited process gets 1 s, because it must ask every voter on its return anyway.
- A voter that any responsive voter reaches is not suspended. Otherwise one cut link and the leader's crash would stop the group.
- A voter is reinstated when it connects, not when it has caught up. In `SuspensionTest` that takes under 300 ms, and every
  commit stays under 5 ms of simulated time while the returning node's disk is stalled.
- A suspension stores the commit index and starts no checkpoint, which would add load just after a failure.

## The model

The eight scenarios in CI have 1.5 million states, and took 22 s on a busy machine. The six larger ones have 14.9 million.
The production rules have no counterexample in any of them.

| Wrong rule | Actions in the shortest counterexample |
| --- | --- |
| A majority of replies suffices | 7 |
| The highest term is not adopted | 8 |
| The best log is not copied | 7 |
| Learners are not awaited | 12 |
| An uncommitted suspension is trusted | 7 |
| A suspension is trusted although a voter knows nothing of the group | 8 |
| A suspension starts only at its commit | 8 |
| A suspension ends before the reinstatement commits | 7 |
| A suspended voter's vote counts | 8 |
| A suspended voter campaigns | At most 11 |

Scenarios with one campaign and one restart missed the last two.

### A data loss in the older rule

A wider search, with three changes and two restarts on four nodes, found a counterexample after 19 million states. It needs no
suspension. D replaces B while A is cut off. B then loses its disk with the tombstone, and C returns with a disk from before the
move. C asks A and B, learns nothing, and elects a leader with A. `MembershipChangeTest` reproduced the loss.

An erased node now names the voters in its cluster map, which it downloads when it rejoins. The loss remains possible if that map
also predates the move. B then acts as a second member that has lost its state. The model has no cluster map, so only
the scripted test covers this fix.

## Results

One node of a local cluster got SIGSTOP, and another was restarted 15 s later. Sixty streams were then read and appended to.
Each figure is one run on 18 shared CPUs with a load average above 40, and includes the JVM's start.

| Nodes | Release 0.1.0, streams served within 25 s of SIGTERM's restart | All served after SIGTERM | After SIGKILL |
| --- | --- | --- | --- |
| 3 | 0 of 60 | 7.8 s | 5.4 s |
| 5 | 43 of 60 | 4.0 s | 5.5 s |

3,000 new seeds of `RandomFaultTest` with a delay of 1 ms passed. 3,000 new seeds of the cluster simulation changed suspensions
13,632 times. One failed without any suspension: a tail cursor compared its position with a reply that live events had overtaken.
