# A replay showed nothing without a free connection

An independent model-run test of the chat transport replayed an open answer that ended with a call, beside five other HTTP/1.1 reads.
The page had no parts after 20 s.

**Cause.** The transport held the call's event until [a second read](chat-events-proxy.md) returned the tail offset.

**Fix.** The first read requests `caught-up`. Until that event, on each connection, another event is certain, so holding a call needs no request.
After it, only an event that ends inside a step with a call is held. With `writeAnswer`, the rest of that step follows on the first read.
A timeout was rejected, because a slow network would release stopped calls.

**Cost.** A second page that reads live no longer checks for an `abort` after a finished step.

**Open at first.** A live attempt that ends with a call and no `finish-step` needs the second read in the `committed` view. No event marks an attempt's last record.

**Test.** `stopped-answers.test.js`, the two tests "one connection suffices".

**Final fix.** [The workflow now decides](../chat-decisions.md) whether a page may run a call, so the lookahead and its second read are deleted.
`chat-actions.test.js` counts the requests.
