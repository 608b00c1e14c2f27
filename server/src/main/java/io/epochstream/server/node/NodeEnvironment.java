package io.epochstream.server.node;

import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.runtime.EventLoop;
import io.epochstream.runtime.Network;
import io.epochstream.storage.Disk;
import io.epochstream.storage.KeyValueStore;

/**
 * All that a {@link Node} uses of the outside world. A simulation supplies its own.
 *
 * @param loop the shard loop
 * @param disk the directory of the write-ahead log and the identity file
 * @param logExecutor serial; writes and syncs the log
 * @param logCopyExecutor writes copies of the log's blocks on a slow disk
 * @param storeWriteExecutor serial; writes to {@code store}
 * @param storeFlushExecutor serial; flushes {@code store}
 * @param readExecutor reads the rows that commands wait for
 * @param bulkReadExecutor reads old log entries, and records, listings and snapshots from {@code
 *     store}
 */
public record NodeEnvironment(
    EventLoop loop,
    Network network,
    Disk disk,
    KeyValueStore store,
    BlockingExecutor logExecutor,
    BlockingExecutor logCopyExecutor,
    BlockingExecutor storeWriteExecutor,
    BlockingExecutor storeFlushExecutor,
    BlockingExecutor readExecutor,
    BlockingExecutor bulkReadExecutor) {}
