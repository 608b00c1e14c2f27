# Checking assumptions about libraries

## Problem

The simulation replaces RocksDB, the file system, Netty and the workflow engine with models of what we believe they do.
It cannot find a fault in that belief. So each assumption below was compared with the library's source or its
specification, and each mismatch was reproduced in a test before it was fixed.

| Subject | Read |
| --- | --- |
| RocksDB | Tag v11.8.1: `db_impl_compaction_flush.cc`, `db_impl_write.cc`, `db_impl.cc`, `db.h`, `ReadOptions.java` |
| Temporal SDK | 1.42.0: `WorkflowWorker`, `ReplayWorkflowTaskHandler`, `WorkflowExecutorCache`, `WorkflowStateMachines`, `WorkflowThreadContext`, `DeterministicRunnerImpl` |
| Temporal server | Commit 3d5633b0: `workflow_handler.go`, `respondactivitytaskcompleted`, `consistency_checker.go`. Tag v1.31.0: `retry.go` |
| Netty | 4.2.21: `AbstractChannel`, `Socket`, `netty_unix_socket.c`, `EpollIoHandler`, `AbstractEpollChannel`, `AbstractEpollStreamChannel`, `SingleThreadIoEventLoop`, `SslHandler` |
| JDK | 25: `FileChannelImpl`, `UnixFileSystem`, `LinuxFileStore`, and a node's system calls under `strace` |
| Linux | Commit 0588000e, an old one: `fs/ext4/fsync.c`. No other file system was read |
| Nimbus JOSE, zstd-jni | 10.10: `DefaultJWTProcessor`, `DefaultJWTClaimsVerifier`. 1.5.7-17: the Java side of both contexts |
| Server-sent events | The HTML Standard's parsing and dispatch steps, as several implementations quote them |

## RocksDB's flush could return before the data was durable

A checkpoint flushes the store, and then lets the log drop the entries that the store holds. We assumed that
`flush(waitForFlush, families)` returns once every earlier write is durable.

`AtomicFlushMemTables` passes two lists to `WaitForFlushMemTables`: the column families, and the memtable id to wait for
in each. It builds the second by iterating an `unordered_map`, so a family can be paired with the other's id. The family
with the higher ids is then not awaited at all. That is harmless if both are in the same atomic flush. It is not if the
other family was selected only because an earlier flush of it is still running.

A program that used only RocksDB started a flush, wrote to one family, flushed with waiting, and counted the returns that
left an unflushed memtable:

| Memtables per family | `allowWriteStall` | Early returns of 20 |
| --- | --- | --- |
| 2, as in our store | false, as in our store | 0 |
| 2 | true | 20 |
| 3 | false; true | 20; 20 |
| 4 | false; true | 19; 20 |

The first guess was that our options were therefore safe: with two memtables, a flush first waits for the running one to
avoid a write stall. But it waits only for a family that has both an unflushed memtable and new writes. After a flush of
the chunk table alone, as segment compaction causes, a write to the state table alone passes. A copy of the files taken
after `flush` returned lacked that write (`KeyValueStoreTest.flushIsDurableWhileTheOtherTableIsBeingFlushed`). A crash in
that window can leave a store behind its log's marker, which only another replica can repair.

`flush` now first deletes an unused key in every family. All families are then in one atomic flush with the earlier
writes, and the family with the lower ids is always awaited. A lock around `flush` was rejected because RocksDB also
starts flushes itself, and a second call because it can return early for the same reason.

## Temporal

| Assumption | What happens | Effect | Fix |
| --- | --- | --- | --- |
| The per-run lock keeps an instance alive until its task's completion call | A full cache evicts without that lock, and unwinds the workflow's threads | A write in a `finally` block was committed early, and again by the next instance | A write first checks whether its thread is being destroyed |
| Workflow code runs after its task's started event | With `WAIT_CANCELLATION_REQUESTED`, the SDK resumes a parent while it handles an earlier event | Writes went to a buffer of the previous task and were dropped. An activity repeated an earlier one's number | See below |
| OK from `RespondActivityTaskCompleted` means completed | Above the size limit, the server records a failure and answers OK. The SDK checks first only if it knows the limit | A failed activity's records were committed | Above 64 KiB, the history decides |
| A local activity's promise fails only if the activity failed | It also fails if the recorded result cannot be decoded | A completed activity's records were dropped | Only the marker decides |
| An activity whose promise fails has not completed | The same | The next workflow task treated it as concurrent, and overtook it if its commit was late | Only a Temporal failure counts |
| A validator reaches the stream only through `EpochStream.write` | It can call a writer that the workflow stored | A validator's records were committed | A workflow's writer looks up its caller each time |

Each has a test in `WorkflowOutputTest`, `ActivityOutputTest` or `EarlyResumptionTest`.

### Code that runs before its task's started event

A task's number was the id of its started event, and its activities counted up from there. An activity that was scheduled
before that event could not know the id, so it was numbered below its own workflow task. A rejected attempt of that task
then fenced it for good. At first this was only documented.

| Option | Result |
| --- | --- |
| Refuse the cancellation type | Not needed |
| Hold the child's promise, or the activity, until the started event | Rejected: it reorders commands, so adding the plugin would break replay. Signal handlers run early too |
| Detect the early execution and reserve numbers for it | Rejected: an attempt that failed before the cancellation's event has a higher number |
| Count activities over the whole run, and put the started event's id in the low bits of a workflow task's number | Chosen. Workflow code needs no event id, and the completion call knows it |

Reading `WFTBuffer` for that fix showed a worse fault. The SDK leaves replay at the history's last batch of events, and a
sticky task's timeout ends a batch. So if the worker stopped after it requested the cancellation, the next worker ran the
early code for the first time with `isReplaying` true, and **its records were lost**. The test reproduced it only after it
polled the sticky queue once, because the server otherwise skips that queue without a timeout event.

The child's promise cannot mark the start of early code: other callbacks run before it, and it is already complete if the
child has ended. The interceptor therefore looks for the SDK's `CancelExternalStateMachine` on the stack when a callback
thread is created, in runs that have such a child. It keeps the early writes apart, and the completion call includes them
if the polled task's `previousStartedEventId` shows that no later task has completed. This depends on an internal class
name; the test fails if an SDK upgrade changes it.

## HTTP and server-sent events

| Assumption | What happens | Fix |
| --- | --- | --- |
| An event without an id keeps the reader's position | By the standard, the id buffer of each response starts empty, and any event copies it to `Last-Event-ID`. After a failed resume, a literal implementation would start over and repeat every record. We did not see a browser do so | The `failure` event repeats the request's id |
| Netty delivers the body that the sender meant | It removes only the chunking. A gzip body reached the cluster as the record of a text or binary stream | Other codings get 400 |
| An abort rejects a pending read of a `fetch` body | In Node.js 20 the read stays pending if the abort comes while the last bytes of a gzip response are decompressed. With aborts near the end of a tail, 78 of 1,744 reads hung, and 0 of 747 without gzip. A load test showed it as a missing end marker, but the bytes were right | The TypeScript client cancels the body itself. Other callers of `fetch` must do the same, or send `Accept-Encoding: identity` |

## Assumptions that held

| Subject | Assumption | Evidence |
| --- | --- | --- |
| RocksDB | Automatic flushes and the flush at close cover all families atomically, and sync the directory before the manifest | Source |
| RocksDB | A failed background flush fails `flush`. A copy of `ReadOptions` keeps its snapshot. A range deletion excludes its end | Source, and `KeyValueStoreTest` for the last two |
| Temporal | A query with a full history replaces the cached instance, so the newest instance is the live one | Source |
| Temporal | Describing a workflow id does not return a closed run that already has a successor. A retried child keeps its root | Source |
| Netty | A request that a disconnect truncates never looks complete | A new test in `HttpConnectionTest` |
| Netty | Handlers follow a channel to its new loop. `Socket.send` returns 0 on a full socket | Source |
| JOSE | Claims are checked only after a valid signature, every candidate key is tried, and a missing audience is refused | Source |
| zstd | An error is an exception, never a size | Source |

## Files

| Assumption | What happens | Fix |
| --- | --- | --- |
| `tryLock` returns null for a directory that is in use | For a second node in the same JVM it throws, which left a descriptor open. When the collector closed it, the process lost its POSIX lock: the entry vanished from `/proc/locks` | `DirectoryLock` refuses that node before it opens the file |

| Assumption that held | Evidence |
| --- | --- |
| A file is synced before its rename, and its directory afterwards. `ATOMIC_MOVE` is one `rename` | Trace; source |
| `force(false)` is `fdatasync`, which covers the size, and flushes the device's cache after a direct overwrite | Trace; ext4 |
| Spare log files are filled by writes, so an overwrite converts no unwritten extent | `SpareFiles` never calls `fallocate` |
| Direct writes are aligned to 4 KiB and never touch a durable block. Short transfers and `EINTR` are continued | Trace; source |
| A failed write or sync is never retried or acknowledged | With `EIO` injected into `fdatasync`, and `ENOSPC` into `pwrite64`, the append got no answer, the node exited with 70, and it restarted with all acknowledged records |
| The lock survives a collection, although nothing refers to its `FileLock` | A second process was refused after `GC.run` |
| No thread that holds a channel is interrupted, which would close it | The server interrupts no thread |

Two gaps remained, which [a later change](bugs/fsync-gaps.md) closed.

## Sockets

No mismatch was found.

| Assumption that held | Reason |
| --- | --- |
| A direct read may leave input behind | Channels are level-triggered. Only the wake-up and timer descriptors use `EPOLLET` |
| A direct read or send may consume a socket's error | The channel's own call then gets the end of the input or `EPIPE`, and closes. Any event other than plain `EPOLLIN` goes to the channel |
| A wrapped handle behaves like the channel's | Only two package-private counters test its class. Shutdown closes it through the interface |
| A reused descriptor never gets an old event's reader | Events are looked up by descriptor after each close, which cancels the registration at once on the loop |
| Pausing stops reads | It clears `EPOLLIN` at once. Two exceptions are bounded, and both decoders accept input while paused: `EPOLLRDHUP` drains the socket's buffer, and `SslHandler` reads until it has one record |
| A TLS channel always closes | The handshake times out after 10 s, and an unsent `close_notify` after 3 s |
| `close_notify` needs no handler | It does not close the channel. Our clients close the socket too, and an HTTP connection ends through its timeout or a failed keep-alive |

## Input files

Workloads, the configuration, secrets, key sets and certificates were each read in 10 to 29 forms, such as with a byte
order mark or other line endings. One was misread: `data-dir = ""` selected the working directory, as did a TOML table of
that name. Both are now refused. Netty refuses a certificate whose lines end in spaces, and the error names the option.
