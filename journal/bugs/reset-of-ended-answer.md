# A reload showed the discarded run after the reset of an ended answer

An independent model-run test found it on real processes.

**Symptom.** The page replaced the saved new message with the old run's, or with its error.

**Cause.** A generation that has ended keeps its reason at a fork. Only its description named the successor, and the transport reads only `/v1/events`.

**Fix.** The `end` event has `next` whenever a fork exists at the start of the node's subscription. The transport replays that stream. The readers still follow only `superseded`.

**Rejected.** Reading the alias. With another backend than `AnswerClient`, it can name a later answer.

**Cost.** The page shows the discarded run until it reaches that end.

**Test.** `chat-generations.test.js`, for a completed and a failed answer.
