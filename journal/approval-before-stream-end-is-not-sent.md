# An approval between a Stop and the stream's end is not sent

Open. An independent model-run test of the chat transport pressed Stop, and approved a call while a later activity still ran.
The call stayed `approval-responded`. 0.2.0 sends the approval.

**Cause.** The SDK sends nothing while it streams, and the `AbortError` of [approval-after-stop](approval-after-stop.md) skips its check at the end.

**Tried.** A build that ends the answer normally if an approval request is open sent the approval on real processes. It also sent an approval
from before the Stop, and so ran a stopped tool. The transport sees neither response and cannot distinguish them, so it was discarded.

**Test.** `stopped-answers.test.js`, "an approval between a stop and the stream's end is sent", an expected failure.
