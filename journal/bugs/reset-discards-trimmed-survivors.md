# A reset discarded its trimmed survivors in the conversation

An independent model-run test found it on real processes.

**Symptom.** All survivors of a reset were trimmed in the base run's generation. The conversation dropped them, although an earlier generation still had them.

**Cause.** The fix for [trimmed discards](conversation-after-trimmed-fork.md) discards trimmed records unless the first range includes the trim point. The resolver sent ranges only for listed commits.

**Fix.** The resolver adds an empty first range at the trim point, unless nothing can survive: in a retry of the first run, or a reset to its first task. A resolver of 0.4.0 sends none, so forks discard trimmed records only from feature level 3.

**Cost.** A trim erases the epochs that would tell survivors from discarded records. If the trimmed records are of both kinds, all stay, as in 0.4.0; `ForkTest` has that as an expected failure. Such a fork now keeps the trim point even without a copied record.

**Tests.** `ForkTest.resetKeepsTrimmedSurvivorsInTheConversation` and `resetToTheStartDiscardsTrimmedRecordsInTheConversation`.
