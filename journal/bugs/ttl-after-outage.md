# A TTL started early if its reader left during an outage

A model found it by reading the code.

**Symptom.** The stream expired one TTL after the reader's last lease, although the reader had stayed longer.

**Cause.** The renewals failed during the outage. The release was sent once, and starts the TTL no later than the lease's end.

**Fix.** If its lease has lapsed when the reader leaves, `TailLease` keeps renewing until one renewal succeeds or a TTL has passed, and then releases it.

**Cost.** The TTL then starts at the end of the outage. Such a reader keeps a timer until then.

**Test.** `TtlRenewalTest.ttlStartsNoEarlierThanAReaderThatLeavesDuringAnOutage`.
