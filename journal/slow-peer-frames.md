# One large record caused repeated elections

**Found by** an independent model-run test of the recent fixes.

**Symptom.** With 50 Mbit/s between the nodes, one record of 4 MB caused about 40 elections in 10 s, in all of its leader's shards. The
append failed.

**Cause.** Heartbeats share a connection with entries, and silence ended only with a whole frame. The follower did not answer an
incomplete frame either, so each side took the other for dead.

**Fix.** Arriving bytes end the silence, and make the receiver send fast heartbeats. Once a frame has taken 100 ms, those heartbeats say
so. Both sides then pause their per-group timeouts of 3 s and 5 s for that link.

**Cost.** One byte per peer frame. Other shards on the same link still wait for the transfer.

**Test.** `SlowPeerLinkTest`.
