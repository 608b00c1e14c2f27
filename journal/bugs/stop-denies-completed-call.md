# A Stop denied a call that the page had run

An independent model-run test of the chat transport approved and ran a page's tool during a later activity, and pressed Stop.
The call became `output-denied`. Without the approval response, the chat failed.

**Cause.** The first fix for [approval-after-stop](approval-after-stop.md) denied each request that was open in the stream, which lacks the page's results.

**Fix.** The denial is removed. Requests stay open with both versions of `ai`.

That left a call that was approved while the answer streamed `approval-responded` after a Stop, and `experimental_queue` sent the
approval with the next question. The transport now reads the part with `getMessages`, and ends it only if it has a response and no result.

**Cost.** The page must pass `getMessages`. A reload reopens the request, because the response never left the page.

**Test.** `stopped-answers.test.js`, "a stop keeps the page's result after an approval request" and "a stop ends a call that was approved".
