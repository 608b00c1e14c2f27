# A forced recovery without any state hid its replicas

An independent model-run test of the operator's tools forced three damaged nodes. The command said that the replicas start, and then
that none was blocked. None had started.

**Cause.** Forcing cleared the reported losses, but a replica still needs some node's state.

**Fix.** Such a replica stays listed, with `lacksSource`, and the command names the remedies. So does one whose members are all empty.

**Cost.** The shard still waits for a salvage or a backup. Creating it empty is not implemented.

**Test.** `SalvageTest.forcedReplicaWithoutASourceStaysListed`.
