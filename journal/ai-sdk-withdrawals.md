# Withdrawals in the AI SDK

## Problem

A `ChatTransport` returns an append-only stream of chunks, from which the SDK builds the message and runs tool callbacks.
Provisional records can be withdrawn, so forwarding them as they are would leave a failed attempt's text on screen and
run its tools.

## Options

Only the last was built. The others were rejected from the source of `processUIMessageStream` and `AbstractChat`.

| Option | Result |
| --- | --- |
| Forward only committed records | Correct, but nothing appears until an attempt commits. It remains as `view: "committed"` |
| End the chunk stream on a withdrawal, and replay with `resumeStream()` | The transport has no reference to the chat, and `onFinish` would run with the withdrawn text |
| Send a new `start` chunk | In `ai` 6.0.357 it resets the message only during a resume, and a new id adds a second message |
| Send `reset-step`, new in version 7 | Empties the last step, and keeps its `step-start` part |

The first guess was to target version 6, because version 7 declares Node.js 22. Version 6 has no undo at all, and the
parts of 7.1.25 that the tests use run on Node.js 20.

## Choice

`reset-step` cannot undo an earlier step, a callback or metadata. So `ChunkSequencer` forwards early only what it can
undo: the text, reasoning and partial tool input at the start of one attempt's first step. The rest waits for the commit.
The retry's `start-step` is dropped, since the emptied step is still there. The tests require the same final message from
an unbroken, a reloaded, a disconnected and a committed-only reader.

The cost: an attempt with several steps shows only its first one live. One model call per activity avoids that.
