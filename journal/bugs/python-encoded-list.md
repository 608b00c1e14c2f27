# Two values in Python's `append_encoded` dropped the next record

An independent model-run test found it on real processes.

**Symptom.** `append_encoded(b"1,2")` was accepted, and the following acknowledged record was never stored.

**Cause.** The writer joins records as text. It counted one where the node counted two, so the next append looked like a duplicate. A `bytearray` was even taken for a rollback.

**Fix.** `append_encoded` parses its argument, and raises before it queues anything. That costs one parse per call. `append` and the plugin encode their own records, and skip it. TypeScript has no such public method, and Java's records have lengths.

**Tests.** `test_writer.py`: `test_refuses_encoded_record_that_is_not_one_json_value`.
