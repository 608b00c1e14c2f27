# Each change of the controller's leader postponed the repair

A [run on separate machines](../thousand-machines.md) found it.

**Symptom.** On 96 one-core machines, the repair of 5 lost ones began after 170 s instead of 60. The controller's leader was shed twice because its machine was slow. A change every minute would have prevented the repair.

**Cause.** Only the leader measured the repair delay, from the start of its term.

**Fix.** Every controller replica notes when it applied each node's latest record, and a new leader measures from then. A restarted replica measures from its start, so no delay is shortened.

**Tests.** `LostMachineTest.changesOfTheControllersLeaderDoNotPostponeTheRepair`.
