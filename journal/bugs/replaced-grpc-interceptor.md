# A plugin that replaced the gRPC interceptors lost all records

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** A later Java plugin called `setGrpcClientInterceptors`. Workflows completed, and their streams ended empty. Release 0.2.0 has this bug.

**Cause.** The call removed `CompletionInterceptor`. Workflow output was never sent, and the resolver withdrew activity output because its completion had no stamp.

**Fix.** On a started worker, `write` throws unless that interceptor has seen a call. A poll precedes every task.
A check of the stubs' options at the start would refuse two working configurations: a wrapped interceptor, and a worker that never writes.

**Elsewhere.** By the code, `write` already throws without the worker interceptors, in Java and TypeScript. The TypeScript plugin checks its codec and identity at the start.

**Cost.** Two volatile reads per write. A misconfigured worker's tasks that write now fail.

**Test.** `ReplacedGrpcInterceptorTest`.
