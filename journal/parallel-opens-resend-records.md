# Parallel attempts on an overloaded stream resend their records

**Open.** An independent model-run test of the Java client showed it on real processes. No fix was tried.

**Trigger.** The stream is at its limit of undecided attempts. Two attempts with 8 MB uploaded 969 MB in 20 s.

**Cause.** `RequestPipeline` resends the open alone only if every queued request depends on it.

**Fix left to try.** Skip the requests that depend on any refused open.

**Test.** An expected failure in `RequestPipelineTest`.
