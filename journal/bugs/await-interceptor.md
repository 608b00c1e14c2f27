**Fix.** `WorkflowThreads` reads the thread's flag by reflection, and `build()` throws for an SDK without it. The SDK's internal `await` was not used:
by its source, a call inside a condition reports progress, so the task would never end.

**Cost.** A running workflow whose `await` interceptor issued a command for each `write` no longer replays, and must finish on its old workers.

**Test.** `AwaitInterceptorTest`.
