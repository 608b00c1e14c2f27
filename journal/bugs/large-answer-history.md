# Temporal terminated a large answer with many model calls

An independent model-run test found it.

**Symptom.** With a message of 1.5 MB, the history reached Temporal's 50 MiB after 17 of the 20 calls that the defaults allow.

**Cause.** Each model activity had the message in its input, and again in its result.

**Fix.** Once the history exceeds 4 MiB, a result has null in place of each unchanged part. The largest conversation then fits 20 calls.

**Cost.** A worker of 0.4.0 cannot replay such a history, which is why smaller ones keep whole results. The inputs remain, so a higher `maxModelCalls` needs a lower `maxConversationBytes`.

**Test.** `chat-generations.test.js` runs 20 calls with 1.89 MB.
