# Each slow upload renewed the TTL of every reader on its connection

An independent model-run test of [the fix for uploads](ttl-during-upload.md) read 30,000 streams with a TTL of 24 hours, and appended records of 120 kB
at 200 kB/s. The node applied 1,034,000 operations instead of 74,000.

**Cause.** Each frame that took over 250 ms started a renewal of every subscription, regardless of its TTL and its last renewal.

**Fix.** The node [renews by the remaining TTL](ttl-behind-small-appends.md), which has the costs. The same scenario now applies 77,000 operations.

**Tests.** `TtlRenewalTest.slowUploadDoesNotRenewATtlThatIsNotDue` and `nodesDoNotRepeatPunctualRenewals`.
