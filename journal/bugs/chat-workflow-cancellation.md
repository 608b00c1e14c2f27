# The manual's chat workflow did not complete after a cancellation

An independent model-run test of the chat transport canceled the workflow instead of sending `stop`. The chat got an error.

**Cause.** The fix for [late-stop](late-stop.md) scheduled `writeAbort` in the canceled root scope.

**Fix.** The manual's workflow uses `CancellationScope.nonCancellable`.

**Test.** `late-stop.test.js`, "a cancellation that the activity does not learn of".
