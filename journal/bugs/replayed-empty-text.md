# Replicas differed on a replayed text stream of empty records

An independent model-run test of upgrades committed one empty text record in 0.2.0, stopped one node, killed two, and upgraded all three.
The invalid record 0x80 was then accepted or refused, depending on the leader.

**Cause.** A row of an earlier release has unknown last bytes if its stream has any record. The replay of a commit left them empty if every record was empty.

**Fix.** A commit in a log entry of version 6 or earlier leaves the last bytes unknown if the attempt has any record.

**Cost.** That stream's first boundary after the upgrade is unchecked on every node, as for [other stored text](replayed-latin-1-text.md).

**Test.** `LegacyEntryTest`.
