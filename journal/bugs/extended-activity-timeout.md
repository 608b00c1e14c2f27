# An extended activity timeout did not apply to a running attempt

This was a known issue of both Temporal plugins. Release 0.2.0 has it too.

**Symptom.** After `temporal activity update-options` extended the start-to-close timeout, the running attempt got `FENCED` at the original one.

**Cause.** The plugins passed that timeout to `open`, and the cluster cannot extend it.

**Fix.** An activity's `open` has a timeout of ten years, and the worker applies the real one. When that has passed, it describes the run. If the attempt is
still pending with a longer timeout, the worker waits for the difference. Otherwise, and if Temporal does not answer, it aborts the attempt and refuses to
prepare it. It never aborts this way after the activity has returned, so no completed attempt is withdrawn.

**Cost.** One `describe` for each attempt that reaches its timeout. The provisional records of a dead, paused or disconnected worker no longer
disappear at that timeout. They stay until the retry's first write, a successor's write, the stream's close, or a resolver's check after the activity has closed.

Later fixes cover an outage of [the cluster](lost-timeout-abort.md) and of [Temporal](late-activity-timeout.md).

**Tests.** `AttemptLimitsTest` and `temporal-failures.test.js` extend a timeout, and check that an attempt that keeps writing is still fenced.
