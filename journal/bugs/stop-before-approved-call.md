# A Stop before the activity's start left an approved call open

An independent model-run test of the chat transport approved a call and pressed Stop during a worker's restart.
With `experimental_queue`, the next question sent the approval again, and the tool ran.

**Cause.** Only `writeAnswer` ended the continued message's calls, and it never ran.

**Fix.** At a stopped answer's end, the transport sends the same results for each such call that the stream has not updated.

**Test.** `stopped-answers.test.js`, "a stop before the activity writes", and `ai-version-6.test.js`.
