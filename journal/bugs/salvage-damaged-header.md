# A damaged header made a second salvage omit a replaced log

Found by an independent model-run test on real processes. A regression of the [limits on superseded logs](salvage-gap-before-later-term.md).

**Trigger.** A bit flips in a log header, and the salvage loses nothing. Before the next checkpoint, a bit flips in the new log. The second
salvage leaves out the acknowledged entries that the replaced log still has.

**Cause.** Release 0.2.0 discards a segment with a damaged header. `SupersededLogs` assumed that every earlier salvage had done so.

**Fix.** That rule applies only if the quarantine entry's `node.json` is missing, unparsable or from before 0.3.0. Release 0.2.0 refuses a
directory with the newer file. A salvage upgrades the file of each `damaged-N` entry that it replaces.

**Cost.** One file write per such entry of an earlier release.

**Test.** `SalvageHistoryTest.replacedLogWithADamagedHeaderFillsAGapInTheSalvageOutput`, and `segmentThatAnEarlierReleaseDiscardedFillsNoGap`.
