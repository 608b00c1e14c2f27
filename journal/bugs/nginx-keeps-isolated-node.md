# nginx kept sending requests to an isolated node

An independent model-run test found it on real processes.

**Symptom.** With one of three nodes cut off from its peers, 11% of the calls through the packaged nginx took over 3.5 s, for as long as the partition lasted.

**Cause.** The node held each request for 5 s and answered 503. nginx must not count 503 as a node's failure, because an unavailable shard gives it on every node.

**Fix.** The configuration sends `Proxy-Failover: true`. An isolated node answers that at once with 502 and `Request-Executed: false`, which nginx counts and passes to the next node, also for a plain append. If no node serves the request, a last try omits the header, so a cluster without a quorum answers as before. None of 13,049 calls then took over 3.5 s.

**Rejected.** Intercepting 503 loses the body of every other 503. An immediate refusal without the header would fail direct clients during a short stall of the peers.

**Cost.** A request that finds no node is tried up to three times as often.

**Tests.** `nginx.test.js` with mock nodes, and `TailFailureTest`.
