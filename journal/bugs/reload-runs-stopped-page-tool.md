# A reload ran a page's tool that a Stop had ended, despite `isStopped`

An independent model-run test of the chat stopped an answer before a call's commit, and reloaded the page. `onToolCall` ran the call if
the reload preceded the `abort` chunk, or if the workflow had ended and wrote none. 0.2.0 runs the call too.

**Cause.** `isStopped` affected only approvals, because ending the calls would have lost the `toolResults` of a later `abort` chunk.

**Fix.** `isStopped` ends the calls as `markAnswerStopped` does. A later `abort` chunk replaces the error with the page's result.

**Cost.** After a reload, a call that the page had completed is shown as stopped until the `abort` chunk arrives. Without that chunk it
stays so, where it used to run a second time.

**Test.** `stopped-answers.test.js`, the two tests whose names start with "a replay of a stopped answer".
