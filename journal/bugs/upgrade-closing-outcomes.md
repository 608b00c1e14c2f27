# A closing commit forgot its producer's outcomes after an upgrade

**Found by** an independent model-run test of the recent fixes.

**Symptom.** A producer other than the owner committed on 0.2.0, and closed the stream with a commit after the upgrade. A repetition of the
earlier commit got `ALREADY_RESOLVED` instead of its offsets.

**Cause.** The stream's [list of recent outcomes](closed-stream-outcomes.md) started from the owner's history alone.

**Fix.** It also takes in the history of the producer whose outcome starts it. That history is empty unless an earlier release wrote it.

**Cost.** The two histories share 8 entries, so the producer's outcomes can displace older ones of the owner. The first version of this fix
[also displaced newer ones](upgrade-outcome-order.md).

**Test.** `ClosedStreamOutcomesTest`.
