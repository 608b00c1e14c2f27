# A rebuild from the backup ignored the logs that continued it

An independent model-run test damaged two indexes and emptied the third disk. The rebuild took the backup as it was, and lost 48 of 48 recent streams that two intact logs held.

**Cause.** The backup was added after the salvage had ended, so it was the one state that no log extended.

**Fix.** The round assigns each useful state of the backup to one node. If a log has its last entry and history, that node's salvage loads it and replays the logs on top.
The result competes like any salvaged state, and can be lossless.

**Cost.** A preview downloads those states too. A node of 0.4.0 ignores the request, so the backup is then used as it is.

**Test.** `BackupExtensionTest`.
