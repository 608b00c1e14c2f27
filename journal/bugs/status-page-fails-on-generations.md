# The status page could show no workflow's stream

An independent model-run test found it on real processes.

**Symptom.** It said "connection lost" for every generation, and froze the other streams. It said "healthy" beside a slow node. The LangGraph example lost its answer at a reload or a reset, hid failures, and started two workflows on a double click. The Temporal example reconnected forever for an invalid name.

**Cause.** The view took every unknown event for an attempt's, and threw at `generation`. No page followed `next`, and the cluster's status had no field for a slow node. No test opened a page on a real worker's stream.

**Fix.** The view ignores events that it does not know, and follows forks. A node's answer to a ping says whether it is slow, which `cluster status` shows too. The LangGraph page keeps its workflow id in the fragment. The status page also labels binary records, generations, down nodes and invalid tokens.

**Limit.** A status request pings at most 64 nodes, and shows only those as slow.

**Tests.** `page.test.js` and `test_example.py` use Chromium and real workers, through a reset. `example-chat.test.js`, `SlowNodeTest`.
