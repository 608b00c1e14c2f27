# An early Stop of an answer to a system message ended an earlier approval

An independent model-run test of the chat approved a call, sent a system message, and stopped before `startAnswer` returned. The approved tool
did not run when its answer continued.

**Cause.** The answer had no message yet, so the [search for a reloaded page](stop-misses-answer-before-page-message.md) found the earlier answer.

**Fix.** At an answer's start, the transport records the approval ids of the message that the search finds. A Stop skips that message unless
the answer continues it. Omitting the search after `sendMessages` would have missed [a later answer](stop-misses-replaced-message.md).

**Cost.** One search for each answer.

**Test.** `stopped-answers.test.js`, "an early stop of an answer to a system message".
