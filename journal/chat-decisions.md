# Who decides a Stop or an approval

## Problem

An answer ended whenever it needed the user, and the page then started the next one. So the page, the backend and the workflow each held a part
of the state, and the page guessed whether an approval preceded a Stop. Over twenty entries in [bugs/](bugs/) patch that guess, and nine bugs
stayed open. In most of them a second page or a reload reached another result.

## Choice

One workflow covers the answer. `AnswerState` is a state machine without I/O, whose every decision changes the workflow's message and adds the
equivalent chunks. Actions are updates, and a validator keeps refusals out of the history. The update id makes a resend idempotent.

| Question | Rejected | Chosen |
| --- | --- | --- |
| A Stop before the start | An update with start. That workflow would have no messages, so it could neither end a continued message's calls nor save the answer | The page resends its start request with `isStopped` |
| Where a page runs a tool | A claim inside `onToolCall`. The SDK calls it before an approval, awaits it, and calls it in every replay | The transport's `tools`. It claims open calls only once the read has caught up, so a reload of an ended answer sends nothing |
| Naming a call | `toolCallId`, which providers reuse. An offer chunk with a new id would cost an activity for each call | The id and the number of its earlier uses |
| An action that overtakes the model's result | Waiting in the handler. Bad ids could occupy Temporal's slots for updates in flight, and block a Stop | The backend resends once after `unknown-call`. The result precedes the first update, so the second reaches a later workflow task |
| An approval in a saved message | The SDK's local method. Two pages would start two workflows | A workflow whose id derives from the message. It gets the approval as an ordinary action |
| A workflow tool's call in a continued message | Running it. The message comes from a page, so any tool would run with any input, and a call of a terminated answer would run twice | An error result. `streamText` checks the calls of its own tools |
| Who writes `finish` | The model activity, which saves one activity. A Stop can still follow it | The workflow |
| A superseded stream | Chunks. `reset-step` removes only the last step, and `start` resets a message only during a resume | The transport ends the read and calls `resumeStream()`. So it needs the `Chat` |
| Approval responses in `ai` 6, which has no such chunk | Showing the call as requested until its result. `validateUIMessages` refuses such a message | The transport calls `addToolApprovalResponse` for each response in the stream |
| A Stop in a run that then fails. At first its retry answered again | Failing without a retry, which misses timeouts and skips the caller's code. A query of the failed run, which needs a replay and so fails after an incompatible deployment | The Stop's workflow task also sets a memo. A retry reads it in one activity, before it accepts any other action |

`getChat` was optional at first. A page of 0.2.0 then started without an error, and its `onToolCall` got stopped calls, because the lookahead was gone.

## Costs

- Each model activity stores the conversation and the answer's message in the history, so both must fit in a payload.
- A worker must be running to acknowledge an action.
- A workflow retry starts without the failed run's output and approvals, so a stopped answer's retry has an empty message.
- In a stored answer with two open calls of one id, the earlier call stays open. The manual's workflows never wrote one.

## Measurements

100 answers, on a shared machine with a load average of 13 to 22 on 32 cores, with three nodes, Temporal's development server and one worker process.

| From the page's call until | p50 | p90 | Slowest |
| --- | --- | --- | --- |
| An approval is acknowledged | 20 ms | 26 ms | 46 ms |
| The page shows it | 63 ms | 77 ms | 101 ms |
| A Stop is acknowledged | 19 ms | 24 ms | 36 ms |
| The page is `ready`, after a Stop during text | 219 ms | 239 ms | 287 ms |

The last row includes the wait for the next heartbeat, which is sent every 200 ms.

The race test passed 400 further seeds with each version of `ai`.
