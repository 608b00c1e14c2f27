# A page saved or showed half an answer after a Stop or an earlier approval

An independent model-run test found four cases on real processes.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A refused Stop resolved while the read was behind, and the next question saved half the answer | Only an accepted Stop waited | It also waits after `ended` and `stopped` |
| A Stop resolved during a slow `onToolCall` | The callback could have been its caller, and the SDK applies no chunk meanwhile | During a Stop the SDK does not await the callback. That wraps the chat's private field `onToolCall` |
| An approval in an earlier answer left the latest one incomplete | The SDK ends a replay at the start of the next, and has one status | The session keeps the set of active answers. One is read at a time, the end of one replays the next, and a Stop ends all |
| A stopped start was resent after the next question, which the backend then replaced | The Stop's copy did not end the first copy's retries | It does. A copy can also be only delayed, so the manual's backend now stores each `answerId` once |

**Cost.** The latest answer's display, and its page tools, pause while the page reads an earlier answer.

**Wrong guesses.** We first let an open read continue beside a replay. With `ai` 6 its message then lost the approval's response, which the SDK applies only to its last read.
A Stop that waited for each answer in turn returned early when another replay interrupted that one. And an answer's end replayed a question that followed it at once.

**Test.** `chat-conversations.js` states the invariant for random questions, Stops, approvals and reloads, with `ai` 6 and 7.
