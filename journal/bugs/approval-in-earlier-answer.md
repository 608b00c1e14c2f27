# An approval in an earlier answer ran its tool twice

An independent model-run test found it on real processes.

**Symptom.** After a later question, a reloaded page and the first page each had their approval of one call accepted.

**Cause.** The reloaded page knew only the latest answer, and started a continuation of the message, although the message's own workflow still waited.

**Fix.** For such a continuation, `startAnswer` returns the workflow that wrote the message, as long as Temporal has it. We first thought of running workflows only, but a stale page would then repeat a call that the ended one had run.

**Continuations.** A message's id names only its first workflow, so the calls that a continuation had added still ran twice. Each now names its answer, and the message's length before it, in
`callProviderMetadata.epochstream`. Providers ignore that key, and `ai` 6 has no other field that survives a save. A listing of the chat's workflows was rejected, because it is only eventually consistent.
A call that a worker of 0.4.0 has added to a continuation names nothing.

**Regression.** A page of 0.4.0 applies the owner's replay on top of the message, and showed it twice. No stream has only the remainder, so `startAnswer` refuses a request without `acceptsOwner`, and asks for a reload.

**Missing evidence.** A further independent test ran the tool twice after a trim, because a stream with fewer calls than the message counted as no owner. A reset or a retry did the same.
Only the whole stream of a closed first run now disproves ownership, and the replay of a trimmed stream leaves the page's message unchanged.

**Tests.** `chat-actions.test.js`: the approval in an earlier answer, in both orders and in both kinds of continuation. `chat-generations.test.js`: the trim and the reset.
