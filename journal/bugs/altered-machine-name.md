# A new machine can be taken for one whose stored name has U+FFFD

Partly fixed. An independent model-run test found this regression from the fix for
[stored machine names](argument-locale.md#stored-machine-names).

**Trigger.** 0.1.0 or 0.2.0 ran `--machine 東京-1` in the POSIX locale, and `大阪-1` joins after the upgrade. With another zone, the join
is refused. With the same zone, the node joins as the old machine, and its restart with another `--zone` changes that machine's zone too.

**Cause.** The stored name has U+FFFD for each non-ASCII byte, so `ControlPlane.resolveMachineName` compares only the ASCII characters
and the number of other bytes.

**Fix.** For such a match, the node that answers the join sends `ConfirmMachine` to the nodes of the stored machine, which compare the name
with their `--machine`. The new machine is distinct if all of them refuse.

**Regression.** At first one refusal sufficed, although a stored name can stand for several machines. An independent model-run test of the
operator's tools joined a node while the other node of its machine was stopped. The machine got two names, and two voters of up to 3 shards.

**Left open.** If one of them is stopped or runs without `--machine`, the match stands, because two names for one machine could put two voters on it.
Renaming the machine in the map would cover that, but a concurrent join or a forced recovery could leave it under both names.

**Tests.** `ClusterDiscoveryTest.newMachineIsDistinctFromOneStoredInThePosixLocale`, `nodeJoinsUnderTheStoredMachineNameOfAStoppedNode`, and
`newMachineIsDistinctFromOneWhoseOriginalNameIsUnknown`, an expected failure.
