# A producer's old outcomes displaced a newer commit after an upgrade

**Found by** an independent model-run test of the recent fixes.

**Symptom.** On 0.2.0, a producer committed 7 tasks, and then the owner committed one. After the upgrade, the producer committed another, and
the stream was closed. The owner's repeated `commit` got `ALREADY_RESOLVED` instead of its offsets.

**Cause.** An [earlier fix](upgrade-closing-outcomes.md) appended the producer's whole history after the owner's, and the list keeps 8 outcomes.

**Fix.** The two histories are merged by commit offset. A withdrawal has no offset, and takes the earliest position that its own history allows.

**Cost.** A withdrawal from before the upgrade can leave the list before an older outcome of the other producer.

**Test.** `ClosedStreamOutcomesTest`.
