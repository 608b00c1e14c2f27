# The Python package

Most agents are written in Python, which had no client or plugin. The goal was a port in which each rule exists once, for both blocking and
asyncio callers.

## One implementation for both forms

| Option | Result |
| --- | --- |
| Two clients, or generated blocking code | Not built. A writer sends in the background, so the blocking form needs a thread anyway |
| A protocol core without I/O, and two drivers | Not built. Resends, timeouts and batching are most of the logic, and would be in the drivers |
| The asyncio client on a background thread | Chosen. `SyncClient` is one typed line per method, and a test checks that it has them all |

`write` is a plain function that queues the record and returns an awaitable. So one name serves async and threaded activities, and a
forgotten `await` loses nothing. The first design had a thread wait for the worker's event loop at each write. That deadlocks if an async
activity blocks its loop while it joins threads that write, so threads add to a locked queue, and wait only when it holds 1 MiB.

The client alone, on three local nodes and a 32-core machine with a load average of 87, in three runs with checked records:

| Load | Records per second | Cores of the client's process |
| --- | --- | --- |
| Five attempts, with 20 ms between records | 222, 229, 231 | 0.086, 0.094, 0.089 |
| Five attempts without pauses | 170,926, 163,488, 174,259 | 0.69, 0.76, 0.67 |

## Where the plugin hooks into the SDK

A workflow interceptor sees an activity's end only when its task has run, which can be after another branch has scheduled the next activity in
the same activation. That one would then list a completed activity as concurrent. The plugin instead wraps the workflow runner, where it reads
activations and edits commands, as the TypeScript plugin does. None of its code runs in the sandbox.

It first installed that wrapper and its activity interceptor through three private attributes of the worker. With the public
configuration, a later plugin that looks for the sandboxed runner by type would miss it, and a client's interceptors would be outside the
plugin's, which would then complete with a result that they had not yet seen. Any SDK release could rename them, so the wrapper is now a subclass of the sandboxed runner, and the interceptor is
also the client's first. The worker's start refuses the two configurations that remain: the plugin on the worker beside a client's interceptor, and a later plugin that replaces the runner.

## What failed

- `InMemoryOutput` was first an interceptor. A module with both a workflow and `write` then failed the sandbox's validation, in an import of
  PyJWT. It is now a plugin, which passes the package through like the real one.
- The extra first required Temporal's SDK 1.39. An installation on Python 3.10 showed that 1.35 is the last version for it.
