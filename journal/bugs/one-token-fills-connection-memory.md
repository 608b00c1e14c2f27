# One token or address could take the memory for all connections

**Found by** an independent model-run test.

**Symptom.** Readers of one token got those of other tokens refused or closed. Connections without a token evicted valid handshakes.

**Cause.** The pools compared single connections.

**Fix.** `ConnectionBudget` groups the accounts by token, and without one by address. A full pool takes from the token that holds over twice as much as the requester's, and a token never evicts a smaller one's connections. An address with over 1/16 of the unauthenticated connections loses its own first.

**Cost.** One hash of the token per request. One token can still fill `--max-connections`, the request and response pools, and the feeds that readers share. A flood from 16 or more addresses, or through the clients' own proxy, still evicts handshakes.

**Tests.** `RequestMemoryTest`.
