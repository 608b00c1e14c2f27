# A Helm upgrade stopped a second node while one was down

An independent model-run test found it on real processes.

**Symptom.** With pod 0 down, an upgrade replaced pods 2 and 1, and no append succeeded for 5 to 6 s each time.

**Cause.** With `podManagementPolicy: Parallel`, the StatefulSet controller waits only for the pods that it has replaced. A disruption budget does not bind it.

**Fix.** A `preStop` hook polls `cluster status`, and waits while its own node is healthy and another with replicas is down, recovering or full. A new headless Service resolves only while some pod is ready and not terminating, so an uninstall or a scale to 0 does not wait.

**Rejected.** `OrderedReady` deadlocks a cold start, and would not restart a pod while a lower one is down. A refusal in the template covers no failure during the rollout, and blocks the upgrade that repairs a pod.

**Cost.** Each stop takes two runs of the command longer. The grace period is one day, after which the pod stops regardless. A waiting pod has already left the client Service. Pods of an earlier chart lack the hook.

**Tests.** `chart.node-test.js` runs the rendered hook beside a stopped node. It has not run under a real kubelet.
