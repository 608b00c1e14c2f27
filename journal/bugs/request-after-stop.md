# A question or a regeneration right after a Stop undid it

An independent model-run test found it on real processes.

**Symptom.** The backend saved the message from before the Stop, so a reload could approve the stopped call. A regeneration showed two answers.

**Cause.** `stopAnswer` resolved at the workflow's decision, while the read still changed the message.

**Fix.** It resolves after the read's last change. It therefore also waits for a workflow tool that ignores its cancellation. Waiting in `sendMessages` instead is too late, because the SDK has already changed the list of messages.

**Regressions.** A test of the fix found that a stop in `onToolCall` waited for the read that this callback blocks, so it does not wait there. It also resolved early while the start had no reply; the reply to the stop's own start request now starts the read.

**Tests.** `chat-stops.test.js`: a question, and a regeneration, right after a stop.
