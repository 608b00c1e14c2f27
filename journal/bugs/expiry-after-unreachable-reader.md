# An unreachable Java reader postpones an expiry by up to 5 s

An independent model-run review found that two tests had their waits raised for this. A stream with a TTL of 1 s still exists 2 s after
its only reader was cut off, and is gone after 6 s.

**Cause.** Nodes [renew for a reader](ttl-behind-small-appends.md) until its client has been silent for 5 s.

**Open.** No fix was tried. A shorter timeout would let streams expire under readers that are only delayed.

**Test.** `TtlRenewalTest.nodeDoesNotRenewForAnUnreachableReaderThatHasTheSnapshot` and `nodeRenewsUntilTheUploadOfTheReaderCompletes`
have the earlier limits as expected failures.
