# An outcome that took more than 15 s

## Problem

In one of three fault-free runs of `saltgrove.toml` at scale 0.2 (`417fb7b`), `unreported_outcome_max_ms` was infinite. The
report named neither the stream nor the kind of delivery. That run has about 165 terminations and 330 lost outcomes.

## Search

| Guess | Experiment | Result |
| --- | --- | --- |
| A rare race in a termination or a lost outcome | Scale 0.05 for 60 s, with both rates and failures at 0.1, continue-as-new and replay at 0.2, and reconnects every 20 s | At most 3.1 s; no missing delivery |
| The same, but only on old streams or busy nodes | Scale 0.18 for 120 s, with 30 times both rates | At most 4.0 s; no missing delivery |
| A termination leaves no undecided attempt, so only the sweep closes its stream | The failed run's seed and 12 partitions in virtual time, with the real engine, client, resolver and state machine behind random delays | Every stream closed and every outcome committed within 8 s. The engine terminates a workflow only during an attempt |

A cause that depends on the single event would have shown many times in those runs. That leaves an event of the whole run:
a stalled resolver, or some stalled readers. **It was not reproduced.**

## Changes

- One way to stall the resolver existed: a pass waited for each item without a limit, so one unanswered request held back
  all shards. It now moves on after 1 s. Nothing shows that this was the cause.
- `bench` logs each missing delivery with its stream, kind and times, and with what the store had acknowledged, which tells
  the two remaining causes apart. It covers ordinary commits too, so it finds a stalled reader that no percentile shows.
