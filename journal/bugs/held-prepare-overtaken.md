# Later commands overtook a held prepare

An independent model-run test found it on real processes.

**Symptom.** In one batch, a `commit` behind an `ordered` prepare got `NOT_PREPARED`, and the prepare then succeeded.

**Cause.** The leader held the prepare without deferring its caller's later commands.

**Fix.** It holds a prepare only if the caller defers them, as for a request that waits for capacity. A commit that first closes a continuation defers them too.

**Cost.** If the same client sends the awaited commit after the prepare, the prepare waits its 10 ms, gets `IN_DOUBT`, and is resent.

**Tests.** `HeldPrepareTest.isNotHeldIfTheLaterCommandsOfItsCallerWouldPassIt`.
