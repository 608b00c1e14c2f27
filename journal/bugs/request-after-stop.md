# A question or a regeneration right after a Stop undid it

An independent model-run test found it on real processes.

**Symptom.** The backend saved the message from before the Stop, so a reload could approve the stopped call. A regeneration showed two answers.

**Cause.** `stopAnswer` resolved at the workflow's decision, while the read still changed the message.

**Fix.** It resolves after the read's last change. It therefore also waits for a workflow tool that ignores its cancellation. Waiting in `sendMessages` instead is too late, because the SDK has already changed the list of messages.

**Tests.** `chat-stops.test.js`: a question, and a regeneration, right after a stop.
