# A resend of stored text got 400

An independent model-run review stored an idempotent ISO-8859-1 append in 0.2.0, and resent it after the upgrade. It got 400, although the record was committed.

**Cause.** [The text check](text-charset.md) preceded the state machine's detection of duplicates.

**Fix.** The leader skips the check for a command that stores nothing: a plain append that is not the next one, a create of a configured stream, and an
append whose records are all staged.

**Cost.** Invalid text in such a request gets the state machine's response instead of 400. A resend that also has new records is checked whole.

**Tests.** `StoredTextTest` and `AttemptTextTest.resendOfStagedRecordsIsNotValidated`.
