# A message's inherited expiry outlived its `PUT`, and broke repeats on 0.4.0

An independent model-run test found it on real processes.

**Symptom.** After a `PUT` with a TTL, a message and a delete of that stream, later generations still expired. Before the finalization, a leader of 0.4.0 refused the repeat of such a message.

**Cause.** The fix that lets messages inherit an expiry also stored it for the name, and had no feature level.

**Fix.** The name gets the expiry only when a generation adopts the plain stream, and messages inherit it from feature level 3.

**Tests.** `GenerationTest.expiryOfADeletedPlainStreamAppliesToNoLaterGeneration` and `messageInheritsNoExpiryBeforeTheFinalization`.
