# A starting node's 503 had no `code`

An independent model-run test of request histories sent requests to a node that had not yet opened its data. The 503 was plain text,
although the HTTP API documents errors as `application/problem+json`.

**Cause.** `UnavailableResponder` answers without the gateway's codec, and wrote only the detail. It also answers at `--max-connections` and at the
limit on file descriptors. The TypeScript client reports such a response as `UNEXPECTED_RESPONSE`, without the detail.

**Fix.** `PortListener.createRefusal` writes each 503 as a problem with the code `UNAVAILABLE`. The 400 for a plaintext request to a TLS port stays
plain text.

**Cost.** None.

**Test.** `ClusterDiscoveryTest.foundingWaitsForASeedThatMayBelongToACluster`.
