# Two histories accept writes while one relay root cannot reach the other history

**Open.** An independent model-run test of [diverged histories](diverged-histories.md) showed it on real processes. No fix was tried.

**Trigger.** Later nodes return to a forced cluster, and only their relay root is cut off from it. Empty those nodes first.

**Cause.** Only relay links compare histories. A refused peer handshake does not.

**Fix left to try.** Start a comparison after such a refusal.

**Test.** An expected failure in `HistoryContactTest`.
