# With `ai` 6, an unanswered approval request failed the next question

An independent model-run test of the chat transport stopped an answer with an approval request, and asked another question.
The workflow failed with `MissingToolResultsError`.

**Cause.** `closeInterruptedToolCalls` ignored the state `approval-requested`.

**Fix.** It denies such a request before the last message, in the prompt only.

**Cost.** With `ai` 7, the model now also sees that denial.

**Test.** `ai-version-6.test.js`, "the next question's prompt", and `interrupted-tools.test.js`.
