# Five open cases of slow links, slow disks and clocks

An independent model-run test of the fixes to TTLs and clocks showed the first four on real processes. Two of 10,000 simulation seeds showed
the last. No fix was tried.

| Bug | Cause | Possible fix | Test |
| --- | --- | --- | --- |
| A stream expires while its reader's client queues many small appends | Renewals wait behind them, and `ClientSession` restarts its 250 ms threshold at each frame | Measure the time since the last heartbeat | None yet |
| Each slow frame renews every TTL of its connection: 1,034,000 operations instead of 74,000 | Since [that fix](ttl-during-upload.md), `SnapshotTtlRenewer` ignores the TTL and the last renewal | Renew no sooner than a third of the TTL after the last renewal | None yet |
| A first plain append takes twice its transfer time | By its timing, the copy that learns the incarnation carries the payload | Send that copy without records | None yet |
| One slow clock beside an unknown voter admits zombies after a brief error of the majority | Since [that fix](fast-clock-beside-unknown-voter.md), `WallClockRecorder` takes its lower bound from the last reading | None is known that keeps that fix | None yet: two scripted shard tests did not show it |
| An `open` waits over 3.5 s, in seeds 66202686 and 66208411 | Not traced. Both have a slow disk and log `OVERLOADED`, so the [second fsync](log-end.md) is suspected | | `SimulationTest` |
