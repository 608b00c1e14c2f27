# A request that was resent after a Stop ran its approved tools

An independent model-run test of the chat answered `startAnswer` with 503, stopped, and let the backend recover. The workflow started after
the Stop and ran the approved tools.

**Cause.** The transport ended the stopped calls once, before the first request.

**Fix.** It ends them for each resend. Ending the resends was rejected: an earlier request may have started the workflow, and the page would
show a tool that ran as stopped.

**Cost.** The workflow still starts after the Stop, without the approved calls. Requests with one `answerId` can differ.

**Test.** `stopped-answers.test.js`, "a request that is resent after a stop".
