# A canceled drain or removal waited forever

**Found by** an independent model-run test of the operator's tools. Release 0.2.0 has the bug too.

**Symptom.** A waiting `cluster drain` or `cluster remove` never exited after `drain --cancel`.

**Cause.** The polling loop ended only on completion.

**Fix.** The command exits with 1 once a settled status lists one of its nodes as active, or for `remove` as draining. Such a status has the controller's current map.

**Test.** `RemovalProgressTest.canceledChangeEndsTheWait`.
