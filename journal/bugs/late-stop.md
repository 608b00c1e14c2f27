# A Stop just before an activity's end was lost

An independent model-run test of the chat transport pressed Stop within one heartbeat of the activity's end. The page ran the answer's
tool calls and started another workflow.

**Cause.** Only a heartbeat's reply tells an activity of its cancellation. The activity finished normally, so the stream had no trace of the stop.

**Fix.** It has two parts, because neither suffices.

- The page calls `markAnswerStopped`. The transport then ends each call that commits later, and does not continue the answer. This also
  covers a Stop after the workflow's end, which no worker can see. A reload forgets it.
- The manual's workflow writes an `abort` chunk in another activity after each stop. No page continues that answer, and a replay ends the
  open calls before this chunk. It comes too late for a page that reads live, which runs calls at their commit.

Holding calls until the stream's end was rejected: it would stall a workflow that waits for the page's result. So a second page that reads
live still runs the calls.

**Cost.** An application must adopt both lines of the manual. A stop runs one more activity.

**Test.** `late-stop.test.js`, with the manual's workflow on a Temporal server. `stopped-answers.test.js` has the second page as an expected failure.

**Final fix.** [The workflow now decides](../chat-decisions.md) which page may run a call, and refuses every claim after a Stop. `chat-stops.test.js`
runs two live pages in both views.
