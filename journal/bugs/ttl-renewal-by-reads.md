# Reads that did not restart a TTL

Independent model-run tests of the Java client, the stream lifecycle and HTTP deployments each lost a stream that they were reading.

| Read | Symptom |
| --- | --- |
| `readRecords`, or a `Query.Read` of the Java client | No renewal. The stream expired one TTL after its last write |
| A long poll with a timeout above the TTL | One renewal before the wait, and then 404 |
| `GET`, and the start of a tail | The response preceded the renewal, which a crash could lose and the expiry could overtake |

## Cause

A query changes no state, so a reader must also send `RenewTtl`. Each caller did that itself, and none awaited the result.

## Fix

- The leader commits a renewal before it serves a `Query.Read` of a stream with a TTL, and a refused renewal is the response. `PageRead`
  sends `RenewTtl` for the empty page at the tail, which needs no `Query.Read`. See [Pages that waited for a renewal](ttl-held-pages.md).
- `StreamFeed` awaits a renewal before a cursor starts, and renews every half TTL while it has a cursor. A waiting long poll is a cursor.
  Each snapshot restarts that timer, which covers a TTL that is configured after the reader connected.

A read of a stream with a TTL now costs a log write, and fails
if the shard cannot commit. Other streams are unaffected. The readers of one feed share its periodic renewals.

## Tests

`TtlRenewalTest.readRestartsTheTtlBeforeItsResult` kills the reader directly after each kind of read. `ReadTtlTest` covers the HTTP responses.
