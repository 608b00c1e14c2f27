# A stream for each execution of a workflow id

## Problem

A stream had its workflow's id as its name. Temporal lets a new execution reuse an id, so the second execution retried on
`STREAM_CLOSED` for ever, while its reader got the first answer and `completed`. A reset of an ended workflow and a child
that outlived its root were stuck in the same way. Programs written for 0.1.0 read, delete and grant access by the plain
id, often before the workflow starts, and running workflows already have records under it.

## Options

Only the last was built. None was measured.

| Option | Result |
| --- | --- |
| Always append the first run id | The simplest, and needs no lookup. It breaks every existing reader and splits running workflows |
| That, behind a setting | Leaves the wrong answer in the default |
| Write to both names | Doubles the append traffic |
| An alias in the server | The two names are on different shards, so every read, delete and token check would need a second step |
| The first chain claims the plain name, and later chains append their first run id | Chosen |

The claim needed no new operation. A stream accepts an `open` at epoch `[0, 0, 1]` only as its owner's first attempt,
and stores its reference, which now contains the first run id. A run's first write on a worker costs two parallel
`describe` requests, a new stream costs one more `open` and `abort`, and a closing workflow costs one history read unless
the worker has cached it. A child describes its root's stream at each attempt, which replaces an `open` and an `abort`.

## Wrong guesses

- The first lookup stopped at an absent plain name. After that stream's deletion, a later execution would have moved to it
  in mid-run. The lookup now also describes the next candidate.
- Claiming with the chain's start time would make deletion races impossible, because the tombstone would refuse the claim.
  But a workflow started within 2 s of a deletion, as the 0.1.0 manual advised, would lose the plain name, and so would one
  that first writes after the purge horizon. Only a lookup for an ended workflow uses that time.
- The first rule for resets walked back through all earlier runs. Comparing run numbers needs at most one history read.

## What remains

Two processes can disagree if one sees the plain name taken, then stalls for more than the 2 s clock skew margin while that
stream is deleted, and the other claims the plain name in the meantime. The execution's records are then divided between
two streams. Closing that window needs a second stream per execution that only records the decision.
