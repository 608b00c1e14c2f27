# With Temporal's TypeScript SDK 1.29.0, a canceled activity could not write

**Found by** an independent model-run test of the connectors.

**Symptom.** After a cancellation or a worker's shutdown, an activity's first write failed with gRPC `CANCELLED`. An activity that had written
before was committed only by the resolver. Release 0.2.0 does the same.

**Cause.** The SDK runs an activity and its interceptors inside `connection.withAbortSignal(cancellationSignal)`. Version 1.28.0 ignored that signal,
and 1.29.0 obeys it. The plugin called Temporal on that connection in the activity's asynchronous context, also for reads that activities share.

**Fix.** The plugin makes every call of a worker in the asynchronous context of `worker.run()`.

**Test.** `temporal-abort-signal.test.js` emulates the behavior of 1.29.0. The finder's eight cases pass on real processes with 1.29.0.
