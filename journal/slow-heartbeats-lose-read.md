# A page read near the end of a TTL loses its stream during a pause

**Open.** An independent model-run test of the [TTL grace period](ttl-grace-period.md) showed it on real processes. No fix was tried.

**Trigger.** A `GET` reaches a paused node of an idle cluster in the last 1.1 s of a TTL above 3 s. The stream expires.

**Cause.** Leaders request fast heartbeats only for TTLs of up to 3 s, so they notice the pause too late.

**Fix left to try.** Request them from 1.5 s before the end of any TTL, or expire only after a frame from each peer.

**Test.** An expected failure in `TtlOverloadTest`.
