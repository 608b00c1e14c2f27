# A checkpoint's progress of `None` or a `bigint` repeated or omitted records

An independent model-run test found it.

**Symptom.** A paging loop that saved `None` as its last cursor committed every page twice. In TypeScript, a 64-bit id was rounded.

**Cause.** The restore wrote the records and returned the value that also means no checkpoint. The SDK's JSON has no `bigint`.

**Fix.** A null progress restores nothing, so the retry starts from the beginning. A progress with a `bigint` is also stored as JSON text, in `progressJson`. Java always stores that, because its SDK rounded a `BigDecimal`.

**Tests.** `InterruptedActivityTest`, `test_checkpoint_without_progress_repeats_no_record` and `temporal-activities.test.js`.
