# Requests that waited for the object store delayed other streams

An independent model-run test found the first cause with 800 conversation readers and a silent store. The regression test found the others.

**Symptom.** Appends and reads of streams that were never offloaded failed with 503 or 429, or took up to 9 s.

| Cause | Fix |
| --- | --- |
| A conversation read reserved the 1 KiB of its inner read, and occupied 1 MiB of the send window | A wait reserves the cost of the caller's request (`RequestContext.getCostBytes`) |
| The records of commands that waited for a recall had no bound | They share 4 MiB per node |
| The client charged its window for the records of a command that it had sent as a lookup, without them | A lookup costs nothing |
| Admission took the waiting requests for a queue, and limited new attempts to 100 per second | It does not count them |

**Wrong guess.** Bounding the commands' records changed nothing at first, because only their lookups had reached the leader.

**Cost.** Concurrent writes of over 4 MiB to archived names get `OVERLOADED`, and are resent.

**Tests.** `TieringTest`: `waitingConversationReadsAndAppendsLeaveTheSendWindowToOtherStreams` and `waitingReadsLimitNoNewStreams`.
