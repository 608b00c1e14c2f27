# A partial resend stored invalid UTF-8

**Found by** an independent model-run test of the text validation. 0.2.0 has it.

**Symptom.** An append repeated staged records, and added one that did not continue them. It was stored, and event streams had U+FFFD.

**Cause.** `TextValidator` validated the whole batch from an unknown suffix.

**Fix.** It validates the new records against the attempt's stored suffix, at no cost. An attempt's [first bytes](early-continuation.md) stay unchecked.

**Test.** `AttemptTextTest.newRecordsOfAPartialResendMustContinueTheCharacter`.
