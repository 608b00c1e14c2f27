# A WebSocket append got NOT_OPEN during an election

An independent model-run test found it on real processes.

**Symptom.** With one URL, a partition of 2.5 s failed all 72 attempts of a TypeScript client.

**Cause.** The [fix for full windows](unavailable-shard-fills-window.md) answered every relayed query with `NotLeader`. The WebSocket relays a description before an append, has no other node to ask, and took that answer for an absent attempt.

**Fix.** Only the reads that reserve bytes of the window get the early answer.

**Tests.** `SessionGuardTest.relayedDescriptionOfALeaderlessShardWaits`.
