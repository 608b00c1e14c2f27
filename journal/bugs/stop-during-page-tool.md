# The page ran further calls after a Stop

An independent model-run test of the chat transport pressed Stop while `onToolCall` awaited the first of two calls. The second ran.

**Cause.** The transport read the stop flag once for each event, and converted the whole event at once.

**Fix.** It converts chunks as the SDK reads them, and reads the flag for each. Only the calls that the page has not received are ended.

A tool that was not awaited and returned after the stream's end still continued the answer: with `ai` 7 if the Stop also followed the end,
and with `ai` 6 after any Stop. That request equals one that the user makes, so the transport cannot refuse it. The manual's
`sendAutomaticallyWhen` now asks `canContinueAnswer`, which is false from a Stop until the user responds to an approval request.

**Cost.** The page must call `canContinueAnswer` and pass `getMessages`.

**Test.** `stopped-answers.test.js`, "a stop during onToolCall" and "a tool's result after a stop".
