# The Python plugin's refusal of its position hung `async with Worker`

An independent model-run test found it.

**Symptom.** The program neither ran nor raised an error.

**Cause.** The SDK awaits the end of the worker's shutdown before it raises the error, and a worker that never ran does not shut down.

**Fix.** The plugin sets the SDK's private completion event, as the SDK does when its own validation fails.

**Rejected.** Starting the worker and shutting it down at once. It could take tasks with the wrong interceptors.

**Test.** `test_refuses_to_run_within_other_hooks`.
