# A stream expired under a reader on a slow link

An independent model-run review followed a stream with a TTL of 6 s over a link of 600 KB/s, and appended 8 MB at once. The stream expired
while the reader was connected.

**Cause.** `TtlRenewer` scheduled each renewal in the callback of the previous one, whose response waited behind the pushed records.

**Fix.** The timer starts when a renewal is sent. A retryable refusal only moves it forward. A limit on unanswered renewals was
rejected, because a longer backlog would reach it.

**Cost.** One unanswered request per half TTL, until its response or timeout.

**Open.** The timer starts at the snapshot with the TTL. If that waits behind a backlog for longer than the TTL, the stream expires. The leader
would have to renew the TTL of subscribed streams, which has not been tried. `SubscriberTtlTest` has the expected failure.

**Test.** `ReadTtlTest.tailRenewsWhileEarlierRenewalsAreUnanswered`.
