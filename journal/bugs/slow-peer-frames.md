# One large record caused repeated elections

**Found by** an independent model-run test of the recent fixes.

**Symptom.** With 50 Mbit/s between the nodes, one record of 4 MB caused about 40 elections in 10 s, in all of its leader's shards. The
append failed.

**Cause.** Heartbeats share a connection with entries, and silence ended only with a whole frame. The follower did not answer an
incomplete frame either, so each side took the other for dead.

**Fix.** Arriving bytes end the silence, and make the receiver send fast heartbeats. Once a frame has taken 100 ms, those heartbeats say
so. Both sides then pause their per-group timeouts of 3 s and 5 s for that link. All of this ends when incomplete frames have occupied
the link for 1 s more than it was idle.

**Failed attempt.** The first fix had no limit, and an independent model-run test found that a slow node then kept its leaderships. With its
links at 100 KB/s and 24 streams of 100 KB/s, there was no election in 50 s, and 19 of 569 attempts failed after 30 s. With the limit, none of
960 failed, and the p99 was 46 ms (one run). A limit per frame would not cover a sequence of shorter frames.

**Still open.** A transfer of over 1 s between nodes causes elections, even if no other node has faster links. A follower would have to compare
its leader's link with its links to the other voters. That was not tried.

**Cost.** One byte per peer frame. Other shards on the same link still wait for the transfer.

**Test.** `SlowPeerLinkTest`. `leaderWithSaturatedLinksIsReplaced` fails without the limit, and
`entryAboveCongestionLimitCommitsWithoutElection` is the expected failure.
