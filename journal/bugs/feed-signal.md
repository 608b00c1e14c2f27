# TypeScript's `followFeed` ignored its signal in an outage

An independent model-run test found it on real processes.

**Symptom.** The loop ended 30 s after the abort, with `UNAVAILABLE` instead of the signal's reason. `runResolver` returned late too.

**Cause.** Requests and their resends took no signal.

**Fix.** Queries pass the signal to the token function's wait, the request and the backoff.

**Tests.** `feed.test.js`.
