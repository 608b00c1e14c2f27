# The page ran further calls after a Stop

An independent model-run test of the chat transport pressed Stop while `onToolCall` awaited the first of two calls. The second ran.

**Cause.** The transport read the stop flag once for each event, and converted the whole event at once.

**Fix.** It converts chunks as the SDK reads them, and reads the flag for each. Only the calls that the page has not received are ended.

**Still open.** A tool that is not awaited and returns after the stream's end continues the answer: with `ai` 7 if the Stop also follows the end,
and with `ai` 6 after any Stop. That request equals one that the user makes, so the transport cannot refuse it.

**Test.** `stopped-answers.test.js`, "a stop during onToolCall". "a tool's result after a stop" shows the open part.
