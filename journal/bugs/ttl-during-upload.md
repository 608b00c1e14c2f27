# A stream expired while its reader's client uploaded a large record

An independent model-run test of TTL renewals read a stream with a TTL of 8 s, while the same client appended 3.5 MB to another stream at 200 kB/s.
The stream expired after 11 s if it was created during the upload, and after 6 s if the reader already had its snapshot.

**Cause.** Heartbeats, `SNAPSHOT_ACK` and the client's renewals all waited behind one frame. The node counted only complete frames as signs of the client,
and did not renew after the acknowledgement.

**Fix.** `ClientSession` counts the bytes of a partial frame too. Once a frame has been arriving for 250 ms, the node renews the TTLs of that connection's
readers until the frame is complete.

**Cost.** Two passes over the connection's subscriptions per slow frame, and renewals beside the client's own. Neither was measured.
A client that pauses within a slow frame postpones the expiry by up to 5 s.

**Limits, by reading.** The node starts about 350 ms into a frame, which can be too late for a TTL below 1 s. It does not start for a long queue of frames
that each take under 250 ms, or for a subscription on another connection than the upload's.

**Replaced** by [renewals that depend on the remaining TTL](ttl-behind-small-appends.md).

**Tests.** `TtlRenewalTest.nodeRenewsUntilTheUploadOfTheReaderCompletes` and `nodeStopsRenewingWhenTheUploadStalls`.
