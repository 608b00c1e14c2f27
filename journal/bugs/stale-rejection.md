# An old rejection counted towards a majority

**Found by** an independent model-run review of the code.

**Symptom.** Long after a node had rejected a client's token, one other node's rejection failed the client's work with `UNAUTHENTICATED`.

**Cause.** Only a welcome from the same node cleared a [rejection](foreign-seed-rejection.md).

**Fix.** A rejection counts for 5 s. Waiting work reconnects within 1 s, so a node that still rejects the client renews it.

**Cost.** None.

**Test.** `ChannelRejectionTest`.
