# A replay of a failed answer restores an approval from before a Stop

**Open.** An independent model-run test of the chat showed it in Chromium. No fix was tried.

**Trigger.** A continuation fails before its approved tools run, and the user stops, reloads or resumes, and continues. The tools run.

**Cause.** A read deletes the stopped approval ids, although a replay restores the responses of `continuedMessage`. After a reload, nothing records the Stop.

**Fix left to try.** Keep the ids that still have a response in `continuedMessage`. That does not cover a reload.

**Test.** An expected failure in `stopped-answers.test.js`.
