# A bound on every wait in the simulation

## Problem

Only `BoundedWaitTest` limited how long a request or a tail may wait, and only for single scripted faults. A random seed passed as long as
its workflows finished within 15 s of the last fault.

## What counts as a wait

`WaitChecker` samples every outstanding request and subscription each 10 ms. It counts the time for which the shard has had a
[reachable quorum](../docs/testing.md#checks) without interruption. It wraps the channels of the existing load and draws no random numbers.

The first definition of that quorum was too wide in two ways:

- It knew only committed suspensions and memberships. A replica acts on both as soon as they are in its log.
- It counted a client that reaches two followers but not their working leader. That client waited for as long as the link was cut, 3.0 s in
  seed 2001384. The check excluded the case until [followers served such a client](bugs/unreachable-leader.md).

## The longest waits

Before the limit was enforced, about 5,300 seeds from 2,000,000 on printed their longest wait. We read about 30 of the worst. The figures
are virtual time.

| Cause | Longest wait that we traced | Outcome |
| --- | --- | --- |
| A removed follower kept its tails, until its map arrived or its leader had been silent for 5 s | 2.1 s | Fixed. It stops counting as a current follower when it receives its removal |
| A candidate with a stalled disk won one pre-vote after another | 0.85 s | Fixed. Its timer stops until its vote is durable. The scripted failover took 350 ms, and takes 150 ms |
| 24 workflows on a memory budget of a few KiB | 3.0 s | The load exceeds the capacity, so those seeds have no bound |
| A client's connection to an unchanged leader is in TCP's retransmission backoff after a partition | 2.2 s | Remains. [Replacing silent connections sooner](partition-healing.md) would cause reconnects in an overload |
| The same between peers, whose session closes only after 3 s of silence | 1.7 s | Remains. A new connection would wait for the retransmission of its SYN instead |
| A leader is starved of CPU | 1.7 s | Remains, until its groups [move](leadership-balance.md) |
| A leader's stalled disk blocks reads of its store | 1.2 s | Remains, until `diskStallTimeout` |

The backoff reaches 3.2 s within the 6 s of faults, so the limit is 3.5 s. It would have caught neither of the two fixed stalls at the
length at which they appeared, so both have scripted tests. It does catch a planted bug in which followers wait 5 s for a restarted leader.

## Sweeps with the limit

| Seeds | Failures |
| --- | --- |
| 9,000 from 2,000,000 | None |
| 8,000 from 2,010,000 | Seed 2010307, a [false report of a loss](lost-logs.md#what-cannot-be-detected) that this build had introduced |
| 12,000 from 2,020,000, after that fix | None |
