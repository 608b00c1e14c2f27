# A stopped node makes a restored cluster refuse peer sessions until a restart

**Open.** An independent model-run test of [diverged histories](diverged-histories.md) showed it on real processes. No fix was tried.

**Trigger.** The forced nodes are restored again, and a node of the stopped history then starts with its data. They stay unready without a message.

**Cause.** `avoidStoppedHistory` waits for the map of a forced history that no longer exists.

**Fix left to try.** Refuse sessions only with the stopped nodes.

**Test.** An expected failure in `HistoryContactTest`.
