# Parallel attempts on an overloaded stream resent their records

**Found by** an independent model-run test of the Java client, on real processes.

**Symptom.** On a stream at its limit of undecided attempts, two attempts with 8 MB uploaded 969 MB in 20 s.

**Cause.** `RequestPipeline` resent the open alone only if every queued request depended on it.

**Fix.** After `OVERLOADED` for any open, `OpenDependencyFilter` omits from the next resend what needs an unfinished open. It also omits
an open that would [fence an unfinished one](resend-reorders-outcomes.md), which would otherwise overtake the omitted records. The same run uploaded 978 MB before, and 1 MB after.

**Cost.** Those commands wait one more round trip, or a backoff of up to 200 ms while another open of the stream is still refused.

**Tests.** `RequestPipelineTest.appendsOfParallelAttemptsAreNotResentWhileTheirStreamIsOverloaded`, `refusedOpenIsResentWithoutTheOpensThatWouldFenceIt`
and `refusedOpenDelaysNoOpenOfAnEarlierOrConcurrentTask`.
