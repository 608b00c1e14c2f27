# An approval between a Stop and the stream's end is not sent

An independent model-run test of the chat transport pressed Stop, and approved a call while a later activity still ran.
The call stayed `approval-responded`. 0.2.0 sends the approval.

**Cause.** The SDK sends nothing while it streams, and the `AbortError` of [approval-after-stop](approval-after-stop.md) skips its check at the end.

**Tried.** A build that ends the answer normally if an approval request is open sent the approval on real processes. It also sent an approval
from before the Stop, and so ran a stopped tool. The transport saw neither response and could not distinguish them, so it was discarded.

**Fix.** `markAnswerStopped` records which approvals have a response, from `getMessages`. At the stream's end, the transport ends those calls.
If another request has a response by then, it ends the answer normally, and the SDK sends that response.

**Cost.** The page must pass `getMessages`. `onFinish` does not report such an answer as stopped, and `experimental_queue` does not pause.

**Test.** `stopped-answers.test.js`, "an approval between a stop and the stream's end is sent" and "a response after a stop does not send".
