# A relay gave up on a working leader

**Found by** an independent model-run test of the recent fixes.

**Symptom.** A client that was cut off from its leader could not commit 24 MB through a follower, with 100 Mbit/s between the nodes.

**Cause.** A relay failed every request after 500 ms. The client then resent its whole window through the next follower, behind the
abandoned copies.

**Fix.** A relay waits up to 30 s while its leader answers, and pings it after 200 ms of silence. The 500 ms now apply only without such a
leader, so a client still leaves a follower that is cut off too. A sent request that cannot be resent waits for 3 s of silence.

**Cost.** A relay holds the requests for a slow leader for longer, within the node's request budget.

**Test.** `FollowerRelayTest`.
