# A stream expired under a reader on a slow link

An independent model-run review followed a stream with a TTL of 6 s over a link of 600 KB/s, and appended 8 MB at once. The stream expired
while the reader was connected.

**Cause.** `TtlRenewer` scheduled each renewal in the callback of the previous one, whose response waited behind the pushed records.

**Fix.** The timer starts when a renewal is sent. A retryable refusal only moves it forward. A limit on unanswered renewals was
rejected, because a longer backlog would reach it.

**Cost.** One unanswered request per half TTL, until its response or timeout.

**Second fix.** The timer starts at the snapshot with the TTL. If that waited behind a backlog for longer than the TTL, the stream still expired.
A reader now marks its subscription and acknowledges each such snapshot. Until then, its node renews the TTL.

| Alternative | Flaw |
| --- | --- |
| The leader renews every subscribed stream | Resolvers subscribe to leases to see them expire, so a dead holder would keep its lease |
| The node renews for the whole subscription | A paused or unreachable reader would keep the stream until its connection closes |

**Cost.** One message per snapshot with a TTL, and renewals if it takes over 100 ms. The longest backlog covered is an hour.
Clients of earlier releases do not mark their subscriptions.

**Third fix.** An independent model-run test of the second fix found three gaps.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A paused reader kept a stream that was created later | The node renewed without any sign of the reader | A subscribed client sends `HEARTBEAT`, and the node suspends its renewals after 5 s without a frame |
| 8 of 24 streams expired after two nodes paused | The renewals stopped with the subscription, whose end waited behind the backlog | They continue until the reader answers the end with `UNSUBSCRIBE`. The node queries the TTL, because the stream may be created meanwhile |
| 6 to 10 of 24 streams expired after a node stopped | The connection's close waited behind the backlog too | The heartbeat draws a reset, and the reader subscribes at a follower |

**Cost.** One frame per 1.5 s on a busy subscribed connection. One query per second for each ended subscription whose end is delayed by over a second, or
three per TTL if that is more. Neither was measured under load. A reader that pauses before it has the snapshot postpones the expiry by up to 5 s.

**Replaced.** The second and third fix gave way to [one rule](ttl-behind-small-appends.md), which closed their remaining gaps.

**Tests.** `ReadTtlTest.tailRenewsWhileEarlierRenewalsAreUnanswered` and `TtlRenewalTest`.
