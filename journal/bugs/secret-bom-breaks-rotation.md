# A byte order mark broke the rotation of a secret

**Found by** an independent model-run test of the operator's tools. Release 0.2.0 has the bug too.

**Symptom.** After `cat new.secret old.secret`, old tokens got 401 if the old file began with a byte order mark.

**Cause.** `SecretFiles` removed U+FEFF only at the start of the file.

**Fix.** It removes the mark at the start of each line, for token and cluster secrets.

**Test.** `SecretFilesTest`.
