# A move invalidated every feed cursor

An independent model-run test found it on real processes.

**Symptom.** After `cluster restore --move`, which loses nothing, each cursor got 410.

**Cause.** A cursor has a hash of the cluster id, and a move draws a new id.

**Fix.** From feature level 3 on, the new id contains the one from before the first move, and the shards hash that. Every node knows the id before it serves, and the cursors of 0.4.0 stay valid.

**Cost.** A moved cluster's id has up to 71 more characters. If the original runs again after a move, it accepts the moved cluster's cursors, as it does its offset tokens.

**Test.** `FeedRestoreTest.cursorContinuesThroughTwoMoves`.
