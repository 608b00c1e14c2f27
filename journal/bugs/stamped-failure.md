# An encoded failure kept a TypeScript attempt prepared

An independent model-run test of the TypeScript Temporal plugin set `encodeCommonAttributes`, and returned a `bigint` from an activity. Each failed attempt
stayed prepared, and after 512 of them even corrected code got `LIMIT_EXCEEDED`. Release 0.2.0 does the same.

**Cause.** The SDK passes the failure's attributes through the codecs with the result's context. `StampCodec` took them for the result, so the stamp
could not be revoked.

**Fix.** The plugin wraps the worker's failure converter. A payload that is encoded after the attempt's failure was converted does not issue the stamp.
Java stamps the completion's identity instead, and is not affected.

**Test.** `temporal-failures.test.js`, the case with encoded failures.
