# A reload reports a call that the page completed as stopped

An independent model-run test of the chat transport completed a page's tool, stopped a later activity and reloaded.
The call became `output-error` without `onToolCall`.

**Cause.** The fix for [reload-runs-stopped-call](reload-runs-stopped-call.md) ends each open call before an `abort`. The stream lacks the
page's results, and is the same whether the Stop preceded the call's commit or followed it.

**Tried.** A build that does not apply a later attempt's `abort` restored the result on real processes, but ran a stopped call after a reload.
That is worse, so it was discarded.

Recording the activities that ran at the Stop was rejected without a trial. A call can commit between the click and the signal, so a
reload would run a call that the live page had ended.

**Fix.** `markAnswerStopped` returns the page's results, and the manual's workflow writes them as the `abort` chunk's `toolResults`. A replay
uses them instead of the stop's error, and still runs no call. Each names its call's offset, because a provider may reuse an id.

**Cost.** The page, the backend and the workflow must pass `toolResults` on. Results from after the Stop or beyond 64 KiB are not restored.

**Test.** `stopped-answers.test.js`, "a replay restores", `late-stop.test.js` and `ai-version-6.test.js`.

**Final fix.** [The workflow now decides](../chat-decisions.md) each page result and writes it to the stream, so a reload has it. A late or oversized
one is refused. `chat-stops.test.js` and `chat-actions.test.js` assert that.
