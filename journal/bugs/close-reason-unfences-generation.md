# A close with the reason `expired` or `superseded` did not retire its generation

An independent model-run test found it on real processes.

**Symptom.** After its delete, the generation accepted commits again.

**Cause.** `keepsFences` recognized an expiry and a fork by the text of the reason, which a request can choose.

**Fix.** From feature level 3, the row records that a request closed the stream.

**Rejected.** Refusing the two reasons, which the manual has never reserved.

**Tests.** `GenerationTest.requestedCloseRetiresAGenerationWhateverItsReason`.
