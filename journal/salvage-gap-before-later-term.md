# A second salvage can restore entries that the first discarded

Open. Found by an independent model-run test on real processes. No fix was attempted, for lack of time.

**Trigger.** Three logs have gaps at different indexes, and are salvaged without `--peer-dir`. The shard continues. All logs then lose the
first entry of the new term, and are salvaged with `--peer-dir`. The discarded records replace the later ones, and the report calls the
shard intact.

**Cause.** `GroupSalvage.readSuccessor` follows a replaced log although the current logs have a later term at those indexes. Only a conflict
within one term discards a log.

**Fix left to try.** Reject an entry of a replaced log if a current log has a later term at or below its index. That still admits discarded
entries inside the gap, so a complete fix also records where each salvage ended the log. An uncommitted entry of a later term must not
exclude committed ones.

**Test.** `GroupSalvageTest`, expected to fail.
