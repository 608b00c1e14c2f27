# A stopped answer that reused a call id replayed as an invalid message

A model-written test for [reload-ends-completed-call](reload-ends-completed-call.md) stopped an answer in which two steps had a page's call with
the same id. After a reload, the first call was `output-error` without `errorText`, and `validateUIMessages` refused the conversation.

**Cause.** The replay added one result for each id before the `abort`, and the SDK applies a result to the latest call with that id.

**Fix.** An open call gets its result before the step that reuses its id.

**Test.** `stopped-answers.test.js`, "a replay does not give the page's result to a later call with the same id".
