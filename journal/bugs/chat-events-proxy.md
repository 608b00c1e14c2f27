# A chat stalled behind a proxy that forwards only `/v1/events`

An independent model-run test of the chat transport reloaded an answer with four tool results of 300 kB. It was incomplete after 80 s.

**Cause.** To join the events of a large attempt ([stopped-answer-continues](stopped-answer-continues.md)), the transport sent `describe`.
The client resent it for 30 s after the proxy's 404, without the abort signal or `onRetry`. The page could then run a stopped call.

**Fix.** The transport learns the tail offset from a second read of `/v1/events`, with `offset=now` and `caughtUp`. The first read continues
meanwhile, and its next event cancels the second. The second read has the same signal, retries and `onRetry`, so its failure releases no call.
The same reload took 265 ms. `caught-up` on the first read would not suffice, because a large attempt that commits later also takes several events.

**Cost.** The second read needs a connection. [replay-connection-limit](replay-connection-limit.md) removed most of its uses.

**Test.** `stopped-answers.test.js`, the tests with `commitLiveCall`.
