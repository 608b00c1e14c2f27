# A new machine can be taken for one whose stored name has U+FFFD

Open, and no fix has been tried. An independent model-run test found this regression from the fix for
[stored machine names](argument-locale.md#stored-machine-names).

**Trigger.** 0.1.0 or 0.2.0 ran `--machine 東京-1` in the POSIX locale, and `大阪-1` joins after the upgrade. With another zone, the join
is refused. With the same zone, the node joins as the old machine, and its restart with another `--zone` changes that machine's zone too.

**Cause.** The stored name has U+FFFD for each non-ASCII byte, so `ControlPlane.resolveMachineName` compares only the ASCII characters
and the number of other bytes.

**Fix left to try.** Record the original name in the cluster map when the old node starts with it, and then match joins exactly.
Requiring an equal zone for a match is simpler, but fixes only the refused join.

**Test.** `ClusterDiscoveryTest.newMachineIsDistinctFromOneStoredInThePosixLocale`, an expected failure.
