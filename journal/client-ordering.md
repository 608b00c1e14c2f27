# Ordering of pipelined commands across resends

## Problem

A client pipelines `open`, appends and `prepare`. A node can turn away the `open` (`NotLeader` just before it starts to
serve, or `OVERLOADED`) and accept the append behind it. The state machine then refuses the append with `NOT_OPEN`,
which would fail a healthy attempt.

## Options

Only the last was built; the others were rejected by reasoning, not by measurement.

1. **Wait for each reply.** An attempt gets one batch per round trip.
2. **The server refuses a stream's later commands after a retryable refusal.** It needs state per connection and stream,
   and a message that clears it. It also misses refusals that arrive late, such as `NotLeader` for a proposed entry.
3. **The client resends everything on the connection.** One overloaded `open` delays every other stream's commits.
4. **The client holds refusals per stream.** A success is final at once. A refusal is final only once every earlier
   command of that stream has its result. Otherwise it is discarded and the command is resent, which is safe because a
   refused command stores nothing.

## Choice

Option 4, in `RequestPipeline`. `ChannelFailoverTest` runs 200 seeds in which one request in six gets a retryable refusal,
with leader changes and connection resets; no attempt fails and no record is lost or repeated.

Details that the first design had wrong:

- It dropped the outstanding replies on the first retryable refusal. A commit behind a permanently overloaded `open`
  would then never see its own success. The pipeline now collects all replies before it resends.
- Merging any two adjacent appends would let one HTTP caller's invalid record refuse another's. Appends merge only if they
  have the same callback.
- An exception from the `OutcomeSource` counted as "unknown", and the writer prepared anyway. A parent's reaction could then
  commit before its child's output. The writer now repeats the query, and fails the attempt after 30 s.

The remaining cost: independent commands of one stream can take effect out of call order under overload, and a new
command waits for its stream's backoff, at most 200 ms.

## `prepare` waits for the reply to `open`

That reply lists other producers' prepared attempts, which must be settled first. The server's `IN_DOUBT` check covers only
the writer's own producer. The wait costs nothing for an attempt that lasts longer than a round trip, and one round trip
otherwise. `AttemptSpec.Builder.singleProducer` removes it for streams without child workflows.

## Finding a new leader

A timeout on the old leader is either slow or wrong under load, and a leader that is cut off from its peers still answers
pings. So the client never decides that a leader is dead. When a request is 50 to 100 ms old it connects to the other
replicas, which push the election's result. With scripted elections and a simulated round trip of about 0.3 ms, requests and
quiet subscriptions reach the new leader within 10 ms of its election, after a kill, a pause, a power loss, a partition
and a step-down.

## Splitting the pipeline

`RequestPipeline` also ordered refusals, interpreted responses and applied timeouts. Those are now `RequestQueue`, `ResponseHandler` and
`RequestTimeouts`. Most appends create a pipeline, so only the queue exists per pipeline, and it links its requests instead of allocating an array.

Simulation seeds 1 to 60 had the same trace hashes before and after. A loop of appends to 200 streams on a scripted node allocated 576 bytes
per append instead of 616. Four alternating runs on shared CPUs took 529, 345, 526 and 424 ns per append before, and 475, 466, 537 and 302 ns
after, which shows no difference.

## Thresholds in 0.4.0

- A client connects to the other replicas when a request is 50 to 100 ms old. Above 16 nodes, it connects to one after 100 to 500 ms of the leader's silence and to all after 1 s, and stays connected only for readers.
- Resends back off from 10 to 200 ms, at first with at most 64 commands, and reconnects from 50 ms to 1 s. A client without a route tries its seeds after 1 s.
- The bytes of an incomplete frame end a silence. A silent connection to a newly announced leader is replaced early, instead of waiting for TCP's retransmission backoff.
- A `CLOCK` that is over 3.5 s old may hide a failure behind a backlog, so the client then relays its readers' lease renewals through the other replicas.
