# A writing activity's result reached external storage without its workflow

An independent model-run test found it.

**Symptom.** A selector that chose the store by workflow id put the result in the default store, in Python and TypeScript.

**Cause.** Those plugins encode the result themselves, and passed only the serialization context.

**Fix.** Both pass the target that the SDK's worker would. Python needs the converter's private `_with_contexts` for that.

**Tests.** `temporal-activities.test.js` and `test_result_reaches_external_storage_with_its_workflow`.
