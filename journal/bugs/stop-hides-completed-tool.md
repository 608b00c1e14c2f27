# A Stop reported a completed payment as stopped

An independent model-run test found it on real processes.

**Symptom.** With the manual's workflow, the activity completed, and the message had an error for it.

**Cause.** The SDK's default cancellation type rejects at the request. The tests' workflow had set another.

**Fix.** The plugin's interceptor makes `WAIT_CANCELLATION_COMPLETED` the default of a tool's activities, also in nested scopes.

**Regression.** The first fix recorded a patch marker at each tool's start, so a worker of 0.4.0 could continue no such answer. Only a Stop during an activity records one now. For a timeout, and
for a Stop without the marker, the interceptor rejects the activity's promise as `TRY_CANCEL` would, in the same order.

**Rejected.** A deprecated marker, which old workers skip. In a mixed fleet, an old worker would handle a Stop without waiting, and no new one could replay that history.

**Cost.** The interceptor uses the SDK's internal table of pending activities. A tool's timeout waits for a local activity.

**Tests.** `chat-stops.test.js`: `answerWithDefaultActivities`. `chat-replay.test.js` replays each behavior with the other's code.
