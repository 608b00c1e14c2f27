# A fast rolling restart made nginx answer 502

The stock producers' test passed on a busy machine, and failed on an idle one.

**Cause.** Each restart marks its node as failed for 5 s. Three restarts within that time left nginx without a live upstream.

**Fix.** The configuration lists each node again as a backup that never counts as failed. A shorter `fail_timeout` would only move the limit.

**Test.** `producers.test.js` has a case with a `fail_timeout` of 300 s, which fails without the backups.
