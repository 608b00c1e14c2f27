# A Stop while `findAnswer` was in flight was lost

An independent model-run test of the chat stopped an answer in a reloaded page before the response of `findAnswer` arrived. The activity
finished before it learned of the Stop, and `onToolCall` ran its call in that page. 0.2.0 runs the call too.

**Cause.** The state that `markAnswerStopped` had updated did not name the answer's stream, so `reconnectToStream` replaced it.

**Fix.** The new state keeps a Stop from during `findAnswer`. An earlier Stop still does not affect another answer.

**Cost.** None known.

**Test.** `stopped-answers.test.js`, "a stop while findAnswer is in flight runs no tool call of that answer".
