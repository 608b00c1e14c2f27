# Python's `get_stream_name` selected a later execution for a handle

An independent model-run test found it.

**Symptom.** A handle with only `first_execution_run_id` gave the stream of the execution that had reused its id.

**Cause.** The function ignored that field.

**Fix.** It uses the field after the handle's other run ids, as TypeScript does.

**Test.** `test_handle_selects_its_own_execution_after_id_is_reused`.
