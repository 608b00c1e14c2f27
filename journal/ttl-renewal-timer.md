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

**Cost.** One message per snapshot with a TTL, and renewals if it takes over 100 ms. A reader that is paused or unreachable when the snapshot is sent
postpones the expiry by up to an hour, which is also the longest backlog covered. Clients of earlier releases do not mark their subscriptions.

**Tests.** `ReadTtlTest.tailRenewsWhileEarlierRenewalsAreUnanswered` and `TtlRenewalTest`.
