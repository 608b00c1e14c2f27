# A retry's records before the withdrawal

An independent model-run test of the Java client found readers, in Java and over HTTP, that got `provisional` of a failed attempt,
`records` of its retry, and only then `withdraw`. They showed both answers until they reached the tail.

## Cause

A paused cursor dropped withdrawals, and a snapshot after a resubscription contains none. The cursor derived them only at the tail,
after it had delivered all committed records.

The three checkers tested the order only when the retry arrived as provisional records, and simulated readers never paused.

## Fix

Before it delivers `records` or `commit`, `TailCursor` makes the consumer drop what those records replace.

| The held attempt | Event |
| --- | --- |
| Was withdrawn while the cursor was paused | `withdraw`, which the cursor has kept |
| Is missing from a snapshot, and has the same task | `withdraw`, because a task commits once |
| Is missing from a snapshot, and has a lower task of the same producer | `reset`. It was superseded, or is concurrent and committed later, so `withdraw` could be false |

A page can be ahead of the subscription, which then has not seen the withdrawal. A cursor that holds provisional records therefore
delivers no record beyond the subscription's tail.

The cost is a repeated part of a page in that case, and the surviving provisional records after a `reset`. A `reset` can now occur within a response.

## Tests

All three checkers reject committed records while a replaced attempt is held, and the readers of `AgentScenario` pause for up to 1 s.
With only those changes, `TailCursorPropertiesTest` and 21 of the simulation's seeds 1 to 40 failed. `WithdrawalOrderTest` has one case for each row.
