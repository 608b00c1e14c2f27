# A replay of a failed answer restored an approval from before a Stop

An independent model-run test of the chat let a continuation fail before its approved tools ran, and then stopped, resumed and continued.
The tools ran.

**Cause.** Every read deleted its message's stopped approval ids, although a replay restores the responses of `continuedMessage`.

**Fix.** The transport stores the stopped approval ids by chat, without a message id. It removes one only when it delivers that approval's
request, and restores it if the same read delivers a response. `canContinueAnswer` follows the same rule: it had ignored a new response to a
reopened request. A reloaded page [learns of the Stop from `findAnswer`](approval-after-stop-and-reload.md).

**Cost.** The page keeps the ids until it is closed. Approval ids must be unique within a chat.

**Open at first.** If the page reopens a stopped call's request with `setMessages`, a new approval is discarded. That now also applies if the
message's id changes. The transport sees the same messages as after a `setMessages` that restores the old response, which must not run.

**Test.** `stopped-answers.test.js`, "a stopped call stays ended after a replay", and the expected failure "a new approval of a request that
the page has reopened".

**Final fix.** [The workflow now decides](../chat-decisions.md) each approval. A request that the page reopens gets the refusal `ended`, so no
response is discarded silently. `chat-stops.test.js` asserts that.
