# Two old disks of five could lose a commit

**Found by** a new scenario of `RecoveryModel`, with five voters and two restarts, while the boot witness was checked. Release 0.4.0 has the same rule.

**Symptom.** A leader was elected without a committed entry, although only a minority had lost state. No run of real processes has shown it.

**Cause.** B acknowledges an entry of the leader A, and restarts with an old disk. C answers B's probe before it gets the entry. A then commits with C and B's forgotten
acknowledgement, and restarts with an old disk too. B now has an answer from every voter, and none has the entry. Three voters allow only one loss, so A remembers.

**Fix.** With five or more voters, a replica whose witness does not vouch for the best log probes everybody again once all have answered. By then A has restarted or
has discarded the acknowledgements of B's earlier session. B adopts the highest term of both rounds.

**Cost.** One round trip in such a recovery.

**Tests.** `RecoveryTest.twoOfFiveOldDisksLoseNoEntryThatCommitsDuringTheProbes`, and `ONE_ROUND_SUFFICES` in `RecoveryModelTest`.
