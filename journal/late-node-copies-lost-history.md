# A restored node that starts late copies a lost history into the forced one

**Open.** An independent model-run test of [diverged histories](diverged-histories.md) showed it on real processes. No fix was tried.

**Trigger.** It starts together with later nodes. The forced cluster then serves their records, and some shards stop. Empty the later nodes first.

**Cause.** Recovery ids are compared only in the handshake, so the node keeps its sessions with the later nodes after it has merged the forced map.

**Fix left to try.** Close the peer sessions when the recovery ids change.

**Test.** An expected failure in `FaultsAfterRestoreTest`.
