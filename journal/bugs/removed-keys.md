# A removed key kept its connections

The manual listed this as a limit: tails and binary connections lasted until their token expired, and connections between nodes until a
restart, so a leaked key kept working on them.

**Cause.** A credential was checked only at the start of a request or connection.

**Fix.** `TokenVerifier` reports which key verified a token, and `AdmittedConnections` closes that key's connections after the reload that
removes it. Verifying every open connection's token again was rejected, because it retains the tokens and costs a signature check each.
Each end of a connection between nodes checks every 2 s that the secret which the other proved is still current.

**Cost.** A map entry per client connection. The last step of rotating a cluster secret reconnects the nodes once.

**Left open.** In an independent model-run test of the operator's tools, that reconnection gave 503 to 2 of 10,293 requests; 0.2.0 gave none.
A connection proves one secret, at its start. Keeping it needs a second proof within the framed protocol, which has not been tried.
`ClusterSecretRotationTest` is an expected failure.

**Tests.** `ConnectionLifetimeTest.removingAKeyEndsOnlyTheConnectionsThatItAdmitted`,
`NodeHandshakeTest.removingItsSecretAtEitherEndClosesAConnection`.
