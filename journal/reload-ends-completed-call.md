# A reload reports a call that the page completed as stopped

Open. An independent model-run test of the chat transport completed a page's tool, stopped a later activity and reloaded.
The call became `output-error` without `onToolCall`.

**Cause.** The fix for [reload-runs-stopped-call](reload-runs-stopped-call.md) ends each open call before an `abort`. The stream lacks the
page's results, and is the same whether the Stop preceded the call's commit or followed it.

**Tried.** A build that does not apply a later attempt's `abort` restored the result on real processes, but ran a stopped call after a reload.
That is worse, so it was discarded.

**Not tried.** The workflow could record in the `abort` chunk which activities were running at the Stop.

**Test.** `stopped-answers.test.js`, "a replay runs onToolCall for a call that the page completed before the stop", an expected failure.
