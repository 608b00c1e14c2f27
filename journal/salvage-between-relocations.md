# A relocation directly after a salvage can block the start

Open. Found by an independent model-run test on real processes. No fix was attempted, for lack of time.

**Trigger.** A directory is relocated, salvaged and relocated again, without a start between them. For a directory of 0.1.0, a salvage and
one relocation suffice. The start and a further salvage exit with "store/ was not written by the cluster and node that node.json names".
Release 0.2.0 has the bug too.

**Cause.** The salvage writes the current stamp, but leaves `previousStamp` in `node.json`. The next relocation keeps that value, so the
files match neither accepted stamp.

**Fix left to try.** Clear `previousStamp` in `DirectorySalvage.completeInstallation`, and rewrite the map, as a start does.
`ClusterRelocation` also uses that field to detect a repeated command, so it needs another marker. Check that the files in quarantine stay
readable.

**Test.** `SalvageHistoryTest`, expected to fail.
