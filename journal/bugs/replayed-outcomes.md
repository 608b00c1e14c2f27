# After an upgrade, a repeated commit depended on the leader

**Found by** an independent model-run test of upgrades.

**Symptom.** A producer other than the owner committed on 0.2.0. One node was stopped and two were killed. After the upgrade and a close,
the repeated commit got its offsets from one leader and `ALREADY_RESOLVED` from another.

**Cause.** A replica that replayed the old entries built the [list of recent outcomes](closed-stream-outcomes.md) by the new rule. One that
read the old rows had none.

**Fix.** An entry of version 6 or earlier keeps the outcomes that its release kept, at a decision, a closing commit and an expiry.
A second test found the same mistake in a plain close with a producer.

**Cost.** All replicas then had the limit of the old rows, until [a close kept those outcomes](close-drops-legacy-outcomes.md).

**Test.** `LegacyEntryTest`.
