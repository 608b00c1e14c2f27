# The TTL grace period began too late, and delayed too much

An independent model-run test of the [grace period](ttl-grace-period.md) found these bugs. The last one comes from the code.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A tailed stream with a TTL of 1 s expired during a pause of 1.5 s of the tail's node | Slow heartbeats hid the pause for up to 1.1 s | While a TTL of up to 3 s runs, its leader's node sends each peer an empty report every 100 ms, which requires a heartbeat |
| A dead resolver's lease lasted 9.3 s beside a silent node | Leases are streams with a TTL | Reserved names have no grace period |
| One slow Java client made all TTLs up to 9.5 s late | Each page that its connection's backlog displaced counted as a delay | Such a page counts only if its stream has a TTL of up to 60 s |
| An idle node used over 3% of a core | Each I/O loop sent ten samples per second | After 30 s without a request, it sends one every 2 s, until the next request |
| The conformance suite failed after a pause of 2.4 s | The pause counted four times, but delays a restart once | Its part above 1.2 s counts once, unless the node was behind or a session ends |
| A stream without requests could expire 45 s late | The rescan follows after half the grace period | A second `DeadlineScanner` visits the postponed rows 30 s after their deadlines. More frequent rescans would read all of them each time |

**Cost.** Ten messages and heartbeats per second and peer while a short TTL runs. An overload can end a live resolver's lease, as in 0.2.0, which repeats work.

**Open.** After a pause that ends a peer session, unread streams expire over 5 s late, which the conformance suite does not allow. The node's readers need that time
to move, and no leader knows which streams they read. A slow reader of streams with short TTLs still delays other TTLs.

**Tests.** `TtlOverloadTest`, from `tailedStreamsOutliveAPauseOfTheirNode` to `firstTailOfAnIdleLoopOutlivesAStall`,
`SessionGuardTest.discardedPagesCauseAGracePeriodOnlyForAShortTtl` and `RequestDelayProbeTest`.

**Fixed** by [lazy expiry](../lazy-expiry.md), which replaces the mechanism above. No node delays the expiry of a stream that it does not read. Test: `TtlOverloadTest.unreadStreamExpiresWithinFiveSecondsAfterALongPause`.
