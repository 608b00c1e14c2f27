# `backup verify` rejected an intact new prefix for the whole retention

An independent model-run test found it on real processes.

**Symptom.** It listed record objects of deleted streams as missing.

**Cause.** A new prefix gets the whole retained log. The verifier required the objects of entries before the first base, which no restore applies and nothing copies.

**Fix.** It requires only the objects of entries after a base of the shard or its parent.

**Tests.** `TieringTest.newPrefixNeedsNoObjectThatOnlyEntriesBeforeItsBaseName`.
