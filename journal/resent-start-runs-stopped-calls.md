# A request that is resent after a Stop runs its approved tools

**Open.** An independent model-run test of the chat showed it in Chromium. No fix was tried.

**Trigger.** The backend answers `startAnswer` with 503, the user stops, and the backend recovers within 60 s. The workflow starts after the Stop.

**Cause.** The transport resends the messages from before the Stop, and ignores `isStopRequested`.

**Fix left to try.** End the resends at a Stop, or end the stopped calls in each copy. An earlier copy may have started the workflow.

**Test.** An expected failure in `stopped-answers.test.js`.
