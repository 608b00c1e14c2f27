# A stop suppressed `onToolCall` for an earlier call with the same id

An independent model-run test of the chat transport suspected this from reading the code, and a test with a scripted answer confirmed it.

**Cause.** The transport matched a stopped attempt's error results to calls by id, which a provider may reuse in each step.

**Fix.** A result belongs to the latest call with its id, as in the SDK.

**Test.** `stopped-answers.test.js`, "a stop does not affect an earlier step's call with the same id".
