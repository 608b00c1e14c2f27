# A Stop overwrites the page's result for a continued message's approved call

An independent model-run test of the chat transport approved a page's tool, added its output after the next answer had started,
and pressed Stop before any commit. The call became `output-error`.

**Cause.** The fix for [stop-before-approved-call](stop-before-approved-call.md) ends each approved call that the stream has not updated.
The transport had only the message as it was at the request, so it could not see the later result.

**Tried.** A build without those results kept the page's output on real processes. But with `experimental_queue`, the next question then ran a
stopped tool. That is worse, so it was discarded.

**Fix.** The transport reads the page's current message with `getMessages`, and skips the calls that have a result.

**Cost.** The page must pass `getMessages`, since the SDK gives a transport no access to its state. So the manual's page creates its own `Chat`.

**Test.** `stopped-answers.test.js`, "a stop keeps the page's result for a continued message's approved call".

**Final fix.** [The workflow now decides](../chat-decisions.md) each result, so no page has one that the stream lacks. The transport refuses the
options of an earlier page, and names the upgrade step.
