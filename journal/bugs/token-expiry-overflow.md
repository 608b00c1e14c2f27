# A token that expired long ago was accepted

An independent model-run test of the limits found that a correctly signed token with `exp` of -10^16 was accepted.

**Cause.** The JWT library multiplies seconds by 1,000 without a check for overflow.

**Fix.** `TokenVerifier` refuses an `exp` or `nbf` whose milliseconds do not fit 64 bits.

**Test.** `ConnectionLifetimeTest.expiryThatOverflowsInMillisecondsIsRefused`.
