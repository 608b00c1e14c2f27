# One token or address could take the memory for all connections

**Found by** an independent model-run test.

**Symptom.** Readers of one token got those of other tokens refused or closed. Connections without a token evicted valid handshakes.

**Cause.** The pools compared single connections.

**Fix.** `ConnectionBudget` groups the accounts by token, and without one by address. A full pool takes from a token that holds more than all others together, and that token evicts no other's connections. An address with over 1/16 of the unauthenticated connections loses its own first.

**Cost.** One hash of the token per request. One token can still fill `--max-connections`, the request and response pools, and the feeds that readers share. A flood from 16 or more addresses, or through the clients' own proxy, still evicts handshakes.

**Wrong guesses.** The first fix took from the largest token, whatever its share. An independent model-run test gave each reader its own token, and the node closed the sockets of the workers' shared one 263 times.

**Tests.** `RequestMemoryTest`.
