# A Stop after the stream's end kept an earlier approval

An independent model-run test of the chat transport approved one of two requests, pressed Stop after the stream's end, and approved the other.
Both tools ran.

**Cause.** The transport ended approved calls only at the stream's `end` event, which had passed.

**Fix.** `markAnswerStopped` records the calls that have a response and no result, also in a page that has read no answer. If the next request
continues their message, `startAnswer` receives them as ended, and the answer's first chunks end them in the page. The record outlasts a failed
`startAnswer`.

The page still showed the call as `approval-responded` until that request, because a transport changes a message only through an open stream.
The manual's `stopAnswer` now assigns the result of `endStoppedCalls` to the chat's messages if no answer is being read.

**Cost.** The page needs that line.

**Open at first.** A read that fails after the Stop shows the response until the next request. An expected failure covers it.

**Test.** `stopped-answers.test.js`, "after a stop after the stream's end, the next answer ends" and
"a stop after the stream's end shows an approved call as ended".

**Final fix.** [The workflow now decides](../chat-decisions.md) the end of each call, and writes it also when the answer fails. `chat-stops.test.js`
and `stored-answers.test.js` assert that.
