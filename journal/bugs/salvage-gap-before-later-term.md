# A second salvage restored entries that the first discarded

Found by an independent model-run test on real processes.

**Trigger.** Three logs have gaps at different indexes, and are salvaged without `--peer-dir`. The shard continues. All logs then lose the
first entry of the new term, and are salvaged with `--peer-dir`. The discarded records replace the later ones, and the report calls the
shard intact.

**Cause.** `GroupSalvage.readSuccessor` follows a replaced log although the current logs have a later term at those indexes. Only a conflict
within one term discards a log.

**Fix.** `SupersededLogs` limits a replaced log once a later log shows that the shard has continued, on any node, or has damage that may hide
that, on its own node. Two prefixes stay usable: the entries without a gap after its intact state or first marker, which every salvage
retains, and those that a log without a successor confirms. The report names what is left out. A salvage's output lies between a reset and the
first hard state, so a repeated salvage sees that the shard has not continued, and uses everything.

A first version took a log that was never written for a damaged one, and so left out valid entries. `DamagedDirectoryTest` showed that.
Recording where each salvage ended was rejected: 0.2.0 did not record it, and a node can copy later entries from a peer.

**Cost.** Valid entries inside a gap are left out if nothing confirms them. A replaced log is read up to twice more, not measured.

**Limits.** If every trace of the continuation is deleted from the given directories, the salvage cannot know of it.

**Test.** `GroupSalvageTest.replacedLogFillsNoGapBeforeALaterTerm`, and `replacedLogOfAPeerThatStayedDownFillsNoGapBeforeALaterTerm`.
