# Two histories accept writes while the resumed one's relay root is stopped

**Open.** An independent model-run test of [diverged histories](diverged-histories.md) showed it on real processes. No fix was tried.

**Trigger.** The other history's nodes restart with their data before every stopped node is forced. Reads then cross the histories. Empty those nodes first.

**Cause.** The forced nodes keep the stopped one as their upstream, and its summary says that it does not serve, so neither history overrides the other.

**Fix left to try.** Skip a stopped node when selecting an upstream.

**Test.** An expected failure in `HistoryContactTest`.
