# A Stop denied a call that the page had run

An independent model-run test of the chat transport approved and ran a page's tool during a later activity, and pressed Stop.
The call became `output-denied`. Without the approval response, the chat failed.

**Cause.** The first fix for [approval-after-stop](approval-after-stop.md) denied each request that was open in the stream, which lacks the page's results.

**Fix.** The denial is removed. Requests stay open with both versions of `ai`.

**Still open.** A call that is approved while the answer streams stays `approval-responded` after a Stop, and `experimental_queue` sends that
approval with the next question. The transport cannot distinguish it from a call with a result, and each result chunk overwrites the part.

**Test.** `stopped-answers.test.js`, "a stop keeps the page's result after an approval request". The next test shows the open part.
