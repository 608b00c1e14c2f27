# A stopped node made a restored cluster refuse peer sessions until a restart

An independent model-run test of [diverged histories](diverged-histories.md) showed it on real processes.

**Trigger.** The forced nodes are restored again, and a node of the stopped history then starts with its data. They stay unready without a message.

**Cause.** `avoidStoppedHistory` waits for the map of a forced history that no longer exists.

**Fix.** The stopped node refuses the sessions instead: its handshake has the complement of its checksum, which only other stopped nodes
match. A resumed node keeps its open sessions, so it still reads their logs. The running node logs a warning.

**Cost.** A resumed node that restarts or reconnects treats the remaining stopped nodes as down until they are forced.

**Test.** `HistoryContactTest.restoredClusterServesAfterAStoppedNodeHasExited`.
