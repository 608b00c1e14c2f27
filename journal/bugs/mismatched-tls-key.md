# A node started with a `--tls-key` of another certificate

An independent model-run test of the operator's tools combined a new certificate with the old key. The node ran, and every handshake failed.

**Cause.** The TLS provider uses the key only in a handshake.

**Fix.** `TlsKeyPairs` compares the RSA modulus, or verifies an ECDSA signature, and the start fails with an error that names both options.
It skips files that it cannot decode, and pipes. The resolver's `--temporal-tls-key` has no such check.

**Regression.** The check first had its own PEM parser, which skipped a leaf labelled `TRUSTED CERTIFICATE` or `X509 CERTIFICATE` and compared
the key with the issuer. A second independent model-run test found that a matching key was then refused. The check now uses Netty's parser.

**Tests.** `TlsHandshakeTest.keyOfAnotherCertificateIsRefused` and `keyOfALeafWithAnotherPemLabelIsAccepted`.
