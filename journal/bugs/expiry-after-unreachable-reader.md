# An unreachable Java reader postpones an expiry by up to 10 s

An independent model-run review found that a stream with a TTL of 1 s still exists 2 s after its only reader was cut off.

**Cause.** The reader's node holds a [lease](../lazy-expiry.md) until 10 s after the reader's last byte. Before leases, nodes renewed the TTL for 5 s after it.

**Why no system avoids it.** A reader tails a stream with a TTL of 1 s. From time 0, no packet from it reaches any node. At 2 s, another client describes the stream.

| | History A | History B |
| --- | --- | --- |
| The reader | Lost power at 0 | Still tails, and its packets arrive at 3 s |
| The description must say | Expired | Exists, because a tail is a read |

Until 3 s the nodes have received the same. If the description waits instead, B's delay can be longer than any wait, and in A it must end. So every system has a timeout:
it is late by that much in A, and deletes under a reader in a B whose delay exceeds it. Only its length is a choice. A late deletion loses nothing, so it is longer than a failover
and than the first TCP retransmissions.

**Witnesses.** A reader that ends, or closes its client, releases its lease, and the TTL starts at once. An HTTP reader's disconnect does the same. A reset of a Java client's
connection is no witness, because that reader reconnects. A reader that returns after its lease still finds the stream, unless a request has observed the expiry or a minute has passed.

**Tests.** `TtlRenewalTest.nodeDoesNotRenewForAnUnreachableReaderThatHasTheSnapshot` and `nodeRenewsUntilTheUploadOfTheReaderCompletes` expect the failure, and check the bound.

**Check.** Another independent model-run review agrees that a timeout is necessary. The argument does not justify its length: 5 s worked before, and a lease of 5 s would double the renewals in the log.
No promise bounds a late deletion, so the limit is in the [fault model](../../docs/guarantees.md#other-limits).
