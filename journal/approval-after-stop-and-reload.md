# An approval after a Stop and a reload is discarded

An independent model-run test of the chat transport pressed Stop, reloaded the page, and approved a call before the stream's end.
The call ended as stopped, and the tool did not run. 0.2.0 sends the approval. The bug is open.

**Cause.** Only the page that called `markAnswerStopped` knows which responses preceded the Stop. Any other page counts all as earlier.

**Why it stays.** The workflow writes `abort` only after its running activity ends, which was after the approval. The reloaded page therefore
sees a request, its own response, and `abort`. A second page that approves before the first page's Stop sees the same sequence, and must not
run the tool. These changes were considered, and none was built:

| Change | Objection |
| --- | --- |
| Count every response as later | Runs a stopped tool from the second page |
| Count a response after the `abort` chunk as later | Safe, but does not cover this case |
| Keep the Stop in `sessionStorage` | Adds persistent state to the transport, and does not cover a second tab |
| Let `findAnswer` report the Stop | Covers the reload, but needs a new field and a change in every backend |

**Test.** `stopped-answers.test.js`: "an approval after a stop and a reload is sent" is an expected failure, and
"an approval before another page's stop is not sent" covers the opposite order.
