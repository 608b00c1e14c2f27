# A burst of new readers delayed the commits of other streams

An independent model-run test found it on real processes.

**Symptom.** When 3,000 readers connected at once, the commit p99 of other streams was 0.9 to 1.4 s. On a busy machine it was as high if they read no history.

**Cause.** An I/O loop starts 16 new connections per poll, in order. A writer that opened another connection waited behind 1,000 readers.

**Fix.** Connections that start with `GET` or `HEAD` have their own queue. A WebSocket's upgrade is still in it.

**Tests.** `ConnectionBurstTest.writerPassesTheReadersThatWaitForTheirLoop`.

**Measured.** In three alternating runs at a load average of 75 to 90 on 32 cores, the worst p99 was 760, 1,333 and 667 ms before, and 526, 198 and 344 ms after.
