# A Stop reported a completed payment as stopped

An independent model-run test found it on real processes.

**Symptom.** With the manual's workflow, the activity completed, and the message had an error for it.

**Cause.** The SDK's default cancellation type rejects at the request. The tests' workflow had set another.

**Fix.** The plugin's interceptor makes `WAIT_CANCELLATION_COMPLETED` the default of the activities that a tool schedules directly. Those in its own nested scopes, such as a timeout, keep the SDK's. A patch marker keeps earlier histories replaying.

**Tests.** `chat-stops.test.js`: `answerWithDefaultActivities`.
