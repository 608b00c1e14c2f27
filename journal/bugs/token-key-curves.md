# A key on another curve invalidated a token without `kid`

An independent model-run test of the connectors got 401 for an ES384 token without `kid`, if the JWKS file had a P-256 key before the P-384 key.

**Cause.** The library selects all EC keys for such a token, and throws for a key whose curve does not fit. That ended the loop over the keys.

**Fix.** The loop continues with the next key.

**Test.** `TokenVerifierTest`.
