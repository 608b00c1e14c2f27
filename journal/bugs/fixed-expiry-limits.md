# A fixed expiry passes early, or late by earlier downtime

The first is a limit, and the second is open. [The rule for fixed expiries](../fixed-expiry.md) avoids neither. A node's inputs are its disk, its messages, its wall clock,
and a monotonic clock that restarts with its machine. A client names a date, but not the time at which it asks. In each pair below, all those inputs are equal.

## Early, if the clocks were ahead at the founding

| | History A | History B |
| --- | --- | --- |
| Real time at the founding | 10:00 | 12:00 |
| All wall clocks | 12:00, and always two hours ahead | 12:00, and always right |
| A client at once creates a stream that expires at | 12:01 | 12:01 |
| Two minutes later, the stream must | exist | be gone |

The nodes answer both alike. To keep the stream in A for every error, they must never expire one in B.

A brief right reading does not help. In A, the clocks read 10:00 for a minute and then return to their error. In B, they are wrong for that minute. A rule that believes the reading is late by
its error in B, which for a boot in 1970 disables fixed expiries. Any finite bound on the believed error leaves an A just beyond it. The bound is one hour.

## Late by all earlier downtime

| | History A | History B |
| --- | --- | --- |
| The clocks at the founding | Right | Right |
| All machines power off, and boot after | One minute | Two days and one minute |
| All wall clocks then show, and keep | A time two days ahead | The right time |
| A client creates a stream that expires at what the clocks show in | One hour | One hour |
| Two hours later, the stream must | exist, because the clocks were right at the founding | be gone |

Only the guarantee for A forces the delay in B. Requiring right clocks at the stream's creation or expiry would end it, by deleting acknowledged records early in A. That was rejected.
`--max-clock-error-ms` lets an operator exclude A.

## Witnesses

| Witness | Effect | State |
| --- | --- | --- |
| An object store's `Date` header | Separates both pairs, unless that clock has the same error | Not built, because no node uses an object store yet |
| The kernel's boot id and uptime | Counts the downtime of a process, but not of a machine. Both pairs remain | Built, from feature level 3 |
| A client's `Date` header | Browsers cannot send it, and workers often share the nodes' time source | Rejected |

**Tests.** `DeadlineTest.fixedExpiryWaitsForTheRealTimeAfterAFoundingWithClocksHoursAhead` and `fixedExpiryOfANewStreamIgnoresEarlierDowntime`, as expected failures.

**Check.** An independent model-run review found that the first argument holds. Believing a brief reading of any size only exchanges the early expiry for one that never passes.
That limit is in the [fault model](../../docs/guarantees.md#other-limits).

The second argument covers only the time in which all machines are off, so that issue stays open.

**The fix for processes.** A shard also lost the downtime of processes on running machines, and up to a minute at each split or restarted leader. Each leader now logs its machine's monotonic clock once, and the shard row keeps the last eight.
When one of those nodes leads again in the same boot, the lowest offset rises by the time that the shard has missed, but not above the wall clock. A reading below the lowest offset drops the clocks, because it may include that time already.
It costs one log entry per term. A stream that existed during the downtime is still late by it, because its next check is in shard time; hourly checks would cost a log entry for each stream.
`DeadlineTest.fixedExpiryCountsTheDowntimeOfProcesses` tests it. Only a power loss of all machines needs an outside clock.
