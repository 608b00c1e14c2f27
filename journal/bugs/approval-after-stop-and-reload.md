# An approval after a Stop and a reload was discarded

An independent model-run test of the chat transport pressed Stop, reloaded the page, and approved a call before the stream's end.
The call ended as stopped, and the tool did not run. 0.2.0 sends the approval.

**Cause.** Only the page that called `markAnswerStopped` knew which responses preceded the Stop. Any other page counted all as earlier.

**Fix.** The backend records the Stop, and `findAnswer` returns it as `isStopped`. The responses that the replay restores then count as
earlier, and those that the user adds as later.

**Cost.** The backend must store one more field. Without it, the bug remains.

**Open at first.** A second page that was reading before the Stop discards such an approval. The workflow writes `abort` only after its running
activity ends, so that page sees a request, its own response, and `abort`. It sees the same if it approves before the Stop, and must then not
run the tool. These changes were considered, and none was built:

| Change | Objection |
| --- | --- |
| Count every response as later | Runs a stopped tool from the second page |
| Count a response after the `abort` chunk as later | Safe, but does not cover this case |
| Call `findAnswer` at each response | The SDK does not notify a transport of a response during a read |

**Test.** `stopped-answers.test.js`: "an approval after a stop and a reload is sent", "a stopped call stays ended after a reload of its failed
answer", and the expected failure "an approval after another page's stop is sent".

**Final fix.** [The workflow now decides](../chat-decisions.md) each approval. One that follows a Stop is refused, and every page shows the request as
denied. `chat-stops.test.js` asserts that.
