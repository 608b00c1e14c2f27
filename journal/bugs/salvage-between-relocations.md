# A relocation directly after a salvage blocked the start

Found by an independent model-run test on real processes.

**Trigger.** A directory is relocated, salvaged and relocated again, without a start between them. For a directory of 0.1.0, a salvage and
one relocation suffice. The start and a further salvage exit with "store/ was not written by the cluster and node that node.json names".
Release 0.2.0 has the bug too.

**Cause.** The salvage writes the current stamp, but leaves `previousStamp` in `node.json`. The next relocation keeps that value, so the
files match neither accepted stamp.

**Fix.** The installation sets `previousStamp` to the current stamp, and stamps a map of 0.1.0. The field stays set, so a repeated relocation
is still detected.

A quarantine entry had a similar bug: a start that finds damage after a relocation leaves two stamps, and a further relocation made the salvage refuse
one of them. An entry is now read with both stamps of its own `node.json`.

A second model-run test found that the start was still blocked if 0.2.0 had made the salvage. A relocation now replaces `previousStamp` if the whole log has
the current stamp. A start stamps the log last, so the store then has it too.

**Cost.** The copy of such an entry's store is scanned twice. A relocation directly after such a salvage by 0.2.0 reads the log once.

**Test.** `SalvageHistoryTest.salvageBetweenTwoRelocationsLeavesAcceptedStamps`, `relocationReplacesAStalePreviousStamp`, and
`quarantineEntryWithTwoStampsIsReadAfterARelocation`.
