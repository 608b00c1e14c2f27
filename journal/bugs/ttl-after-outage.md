# A TTL starts early if its reader leaves during an outage

Open. A model found it by reading the code, and a scripted simulation shows it.

**Symptom.** The stream expires one TTL after the reader's last lease, although the reader has stayed longer.

**Cause.** The outage ends the reader's subscription, and with it the node's renewals. No node holds its lease when it leaves.

**Tried.** `TailLease` kept renewing a lapsed lease after its release. That changed nothing, because no lease is left to release, and was reverted. The first test passed with and without it; its outage ended too soon after the reader had left.

**Left to try.** A lease whose replica is lost could repeat one renewal until it succeeds, so that the TTL starts at the end of the outage.

**Test.** `TtlRenewalTest.ttlStartsNoEarlierThanAReaderThatLeavesDuringAnOutage` is an expected failure.
