# A reload ran a stopped call

An independent model-run test of the chat transport reloaded stopped answers. `onToolCall` ran a call of an attempt with
`sendFinish: false`, and a call with an approval request.

**Cause.** A replay recognized a stopped call only by an error result, or by `finish` directly before `abort`.

**Fix.** One rule replaces both: the page does not run a call that has no final output before an `abort`.

That rule first covered only an `abort` in or directly after the call's attempt. A second independent model-run test let a parallel activity
commit between them, and the reload ran the call. A replay now joins consecutive `records` events from the first call until `caught-up`.

**Cost.** The parts after a call appear only once the replay has caught up. [reload-ends-completed-call](reload-ends-completed-call.md) then also
occurred if a later activity had committed, because the two streams were equal.

**Test.** `stopped-answers.test.js`, "a replay applies the workflow's abort chunk" and "a replay of a call, another attempt and abort".
