# One invalid key file kept a removed key valid

An independent model-run test of the operator's tools suspected it from the code, and a test confirmed it: while the JWKS file held an
error page, a secret that was removed from the token secret file stayed accepted.

**Cause.** The three files were reloaded as one unit. **Fix.** Each invalid file keeps only its own previous keys.

**Test.** `ConnectionLifetimeTest.invalidKeyFileDoesNotKeepAKeyThatWasRemovedFromAnother`.
