# The leader orders a caller's commands

## Problem

Only the client kept commands in order. It waited for a result wherever no epoch or sequence did that for it, and a barrier with its own acknowledgement covered some refusals.
An open still overtook a refused one under overload, each abort behind a commit took a round trip, and a command that had failed with `UNAVAILABLE` could apply after the next one.

## Choice

[The wire protocol](../docs/wire-protocol.md#order) has the rules. A command names its unanswered predecessor, and carries a deadline on the node's clock. The barrier, its message,
the held refusals and the table of commands that may follow each other are deleted. `RequestPipeline` has four states and three routes instead of eight flags.

| Question | Options | Choice |
| --- | --- | --- |
| What does a node remember? | The streams with a refusal; the refused request ids | The ids, in a window of 2 KiB per connection. Streams need a message that clears them, and memory without a bound |
| Who pays for the predecessor's id? | Every append | The request id, which is now implicit |
| How long is a copy valid? | The request's timeout; 3 s, doubled after each expiry | 3 s. See below |
| What ends a copy after an election? | Its deadline; its term | Both. A plain append at a deposed leader fails no later than before, and idempotent commands are resent at once |
| Is the order strict under overload? | Yes; commands that commute may pass | They may. A commit frees the memory that a refused open of its stream waits for |
| Who is a caller at a gateway? | The stream; the HTTP request | The request, so that one client's refusal defers no other's command |

## Cost

One thread ran a real client and a real session on a simulated network, with 200 attempts. The times are the range of the best passes of four alternating runs. On shared CPUs they
resolve no difference below about 15%. Each cell has the figures without and with an unanswered predecessor.

| Per append | Before | After |
| --- | --- | --- |
| Bytes on the wire | 22.4, 22.4 | 18.4, 19.4 |
| Bytes allocated | 866, 752 | 860, 743 |
| Nanoseconds | 393 to 537, 367 to 406 | 371 to 470, 400 to 424 |

After a lost connection to a leader that stays, a failure is reported up to 3 s later, or more behind large requests. A command that waits in a node for over 3 s is sent again.

## Wrong guesses

- Attempt commands were first valid for their whole timeout. In seed 33200335, an open with an unanswered copy then waited for a full disk instead of failing.
- Every expiry first doubled the validity, although an ended term expires a transmission at once. In seed 91360088, a delete then lost its next copy and waited 6 s for that deadline. Only a refusal
  after half of the validity doubles it now. That is not the only cause: in seed 248, a create waited over 5 s for its copy with both rules.
- A new command first named the last one in the queue. If that had passed a refused one and finished, nothing linked the two, and `ChannelFailoverTest` got a `SEQUENCE_GAP`.
- A command that the I/O loop refuses never reaches the shard loop, so it broke the chain. It now counts as deferred.
- A long pipeline whose commands are each deferred was resent in quadratic time. A resend after a deferral now has 64 commands, and each further one twice as many.

## Tests

`ResendOrderPropertiesTest` compares the order of outcomes in 2,000 sequences under arbitrary overload. In the simulation, `PipelinedAttemptWorkload` expects the results of call order, and
`PipelinedAppendWorkload` that order also for appends with an unknown result, across two channels. A planted bug for each rule, no predecessor and no deadline, is found.
