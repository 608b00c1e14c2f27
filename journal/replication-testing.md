# Checking the tests of the Raft core

## Problem

The built-in core passed its first 100 random fault seeds on the first run. That could mean a correct core or
a weak test.

## More seeds

Of 5,000 seeds, 8 failed, all on liveness: leadership never returned to the preferred replica. A follower
counted as able to lead only if it had applied everything it knew to be committed. One with a slow disk that
once fell out of its entry cache kept applying from disk, always a few entries behind. It now counts if it
applies entries within 250 ms. The same 5,000 seeds then passed, and so did 5,000 with continuous membership
changes.

## Removing rules on purpose

Each row removes one rule, and runs the module's tests with 600 random simulations.

| Removed rule | Failed simulations | Failed scenario tests |
| --- | --- | --- |
| Recovery on every start | 379 | 10 |
| Round trip in a leadership confirmation | 196 | 1 |
| Copying the best log | 40 | 1 |
| Probing all members | 28 | 5 |
| Fsync before an acknowledgement | 6 | 2 |
| Adopting the highest term | 0 | 0 |
| Fsync before a vote | 0 | 0 |
| Committing only entries of the current term by count | 0 | 0 |
| Forgetting acknowledgements when a session ends | 0 | 0 |

The last four need several faults within a few milliseconds, which random faults rarely produce. So a passing
random run says little about them. `RaftRuleTest` drives one real node from scripted peers, and fails for each
of the four.

## A defect that only real processes showed

After a node's data directory was erased under load, the node installed its snapshots and never became ready.
The leader kept probing at an index below the new snapshot; the follower took that for a diverged log and
recovered again. The simulation missed it because its 64 KiB retention released entries every few seconds,
which restarted the probe. `RandomFaultTest` now also runs with the default retention and requires
acknowledgements from every follower; 9 of its 300 simulations failed before the fix.
After it, all 9,000 simulations of seeds 5,000 to 7,999 passed.

## One simulator

These tests had their own clock, event loop and network beside the test kit's. Both now use the classes in `test-support`. The tests keep
their timing: loops have no scheduling delay, a packet takes 1 to 1.25 times the latency, and a partition ends without a retransmission
backoff. The shared network adds faults that theirs lacked: a close can lose frames, a connect can time out, and a resumed process reads its
sockets in any order. A seed therefore selects another interleaving than before. The test kit's trace hashes were unchanged in the 12 seeds compared.

To check that the tests had not become weaker, four rules were removed again. Each cell gives the failed simulations out of 400, and then the
failed scenario tests.

| Removed rule | Own simulator | Shared simulator |
| --- | --- | --- |
| Probing all members | 27, 17 | 33, 15 |
| Fsync before an acknowledgement | 6, 2 | 9, 1 |
| Adopting the highest term | 0, 2 | 0, 1 |
| Fsync before a vote | 0, 2 | 0, 1 |

In the last three rows, the additional failure was `replacesASilentLeaderWhichStepsDown`, which was wrong. It also failed on the shared simulator
without any removed rule. It required 150 to 200 ms from the leader's isolation to its successor, and got 149. The timeout starts at the leader's
last frame, which can precede the isolation. Over 200 seeds and tick phases, 11 runs were below 150 ms on the old simulator, and 10 on the shared one.
The leader now sends a frame as the isolation starts. That gives 153 to 178 ms on both, and the test checks the same limits in all 25 phases of the tick.
