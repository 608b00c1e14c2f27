# A page read near the end of a TTL loses its stream during a pause

**Partly fixed.** An independent model-run test of the [TTL grace period](ttl-grace-period.md) showed it on real processes.

**Trigger.** A `GET` reached a paused node of an idle cluster in the last 1.1 s of a TTL above 3 s. The stream expired.

**Cause.** Leaders requested fast heartbeats only for TTLs of up to 3 s, so they noticed the pause too late.

**Fix.** A leader also requests them, [on all nodes](pause-without-session-loses-read.md), from 1.5 s before its next deadline. It takes that from the deadline index
and the open write batch, which covers cold streams and new leaders.

**Cost.** About ten probes per second, session and direction, for 3 s around each deadline. The index does not store a deadline's kind, so attempt timeouts and retention
cause probes too. The index rows of resolvers' leases do not.

**Open.** A pause must last 150 ms to count, and its report takes up to two more intervals. In a simulation of ten nodes, pauses that began 100 ms before the end of the TTL
lost streams, and those that began 200 ms before it lost none. By the code, the window is at most about 0.4 s.

**Rejected.** Expiring only after an answer from every node would close that window. But each TTL would end late, or requests would wait for the answers, which itself counts as a delay.

**Tests.** `TtlOverloadTest.pageReadsOutliveAPauseDuringSlowHeartbeats` and `pageReadsOutliveAPauseAcrossTheEndOfTheirTtl`. `pageReadsOutliveAPauseThatStartsWithinTheDetectionTime` expects the
remaining failure. On ten real processes, a pause of 1.5 s that began 0.5 s before the end of a TTL of 9 s lost 13 of 40 streams without the fix, and none with it.

**Fixed** by [lazy expiry](../lazy-expiry.md), which replaces the mechanism above. A read carries the time of its arrival, so no pause has to be detected. Test: `TtlOverloadTest.pageReadsOutliveAPauseThatStartsJustBeforeTheEndOfTheirTtl`.
