# Activity resets and prepared attempts

## Problem

Temporal accepts an activity's completion if the token's attempt counter equals the current one (`IsActivityTaskNotFoundForToken` in its
source), and a reset sets that counter to 1. `ActivityResetTest` lost the completed attempt's records in three ways on a real server:

| Case | Wrong assumption |
| --- | --- |
| The worker is paused after `prepare` for 40 retries | 32 later attempts prove a failure |
| A completion fails with `UNAVAILABLE`, its resend gets `NOT_FOUND`, and the first copy arrives after the reset | `NOT_FOUND` ends all of a worker's calls |
| The worker is paused for an hour beyond the activity's timeout, forgets its stamp, and completes without it. The hour was removed to see this fail | A token expires with its timeout |

## Options

Only the last was built.

| Option | Result |
| --- | --- |
| More retries as proof | The same loss after a longer pause |
| The worker checks that its attempt is still prepared before it completes | It can be paused after the check |
| The worker writes its records again after an unexpected success | It can die first, and its successor can overtake it |
| Only a closing event, or the attempt's own worker, proves a failure | Chosen |

A dead worker cannot be told from a paused one, and any of their tokens may be accepted. Bounded storage must therefore either discard records
that may commit or refuse further attempts. The cluster refuses, and the limit rose from 64 to 512. It stays below the 1,024 attempts that an
`open` lists, so that one task cannot hide another producer's lost commit. A writer asks the engine about only the oldest eight attempts of its own
task, or the cost would be quadratic in the retries.

## Live workers do not reach the limit

The failures that repeat on every retry are a return after the timeout, an unserializable result and an oversized one.

- A Java worker aborts once it has got `NOT_FOUND` or reported a failure, provided that Temporal has refused every completion that it sent.
- A TypeScript worker sees no reply. It describes the run before it prepares a retry, and fails that retry if it is no longer current. After
  `prepare`, it aborts a superseded attempt whose stamp never left the codec, or whose result exceeds the namespace's advertised limit.
