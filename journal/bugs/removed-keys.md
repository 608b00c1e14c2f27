# A removed key kept its connections

The manual listed this as a limit: tails and binary connections lasted until their token expired, and connections between nodes until a
restart, so a leaked key kept working on them.

**Cause.** A credential was checked only at the start of a request or connection.

**Fix.** `TokenVerifier` reports which key verified a token, and `AdmittedConnections` closes that key's connections after the reload that
removes it. Verifying every open connection's token again was rejected, because it retains the tokens and costs a signature check each.
Each end of a connection between nodes checks every 2 s that the secret which the other proved is still current.

**Cost.** A map entry per client connection.

**Rotation.** At first a connection proved one secret, at its start, so the last step of a rotation reconnected all nodes. In an independent model-run test,
that gave 503 to 2 of 10,293 requests. Each end now also proves every secret that it gains, in a frame of its own over the handshake's nonces.
The receiver keeps the last 64 proofs, because it may not have that secret yet, and verifies them when the proved secret is removed.

**Tests.** `ConnectionLifetimeTest.removingAKeyEndsOnlyTheConnectionsThatItAdmitted`,
`NodeHandshakeTest.removingItsSecretAtEitherEndClosesAConnection`, `ClusterSecretRotationTest`.
