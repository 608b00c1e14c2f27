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

## Previewing every shape

That cost was higher than expected. An answer that began with a data part showed nothing until its commit, and neither did
anything after a source or a tool call.

| Option | Result |
| --- | --- |
| Draw the preview outside the SDK's message, with a wrapper around `useChat` | Not built. It could undo anything, but a plain `useChat({ transport })` would show nothing live |
| Move a leading data part behind the first `start-step` | Not built. The final message would differ from the SDK's own, and later steps would still wait |
| Put the whole preview into one step, and at the commit reset that step and send the attempt as written | Chosen |

A reset also removes the committed parts of the last step, so `CommittedMessage` keeps the chunks that rebuild them. No chunk
recreates an unanswered tool call without running `onToolCall`, so a step that holds one gets no preview. No chunk shows a
data part without running `onData` either; `isPreviewPart` tells those calls from the one at the commit. A preview that is
already a prefix of its attempt is completed in place, so plain text is not rendered twice.

A seeded test compares the message after every event with the one that the SDK builds from the committed chunks alone. It
found two mistakes: an attempt that had to wait was not shown when a parallel one opened a step, and a preview that was
completed in place was missing from the next rebuild. After those fixes, 3,000 seeds passed; the suite runs 200.

## Version 6 of the SDK

On Node.js 20, `npm install ai` selects version 6, which the peer range refused. Widening the range alone would have been
wrong: version 6 ignores `reset-step`, so withdrawn text would stay. The transport therefore runs that chunk through the
installed SDK once, and reads the committed view if it has no effect.

## Failures that look like success

`streamText` ends its stream normally after a model error, an abort and a truncated response. The last is visible only in a
step's finish reason, which the UI chunks omit, so `writeAnswer` checks the parts before their conversion. Its first version
took the activity's cancellation signal as the user's stop. Temporal also aborts that signal when a worker shuts down, which
would have committed half an answer at every deployment. It now asks a function, which reads the cancellation's details.
