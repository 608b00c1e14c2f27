package io.epochstream.storage.wal;

import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.runtime.EventLoop;
import io.epochstream.storage.Disk;
import java.io.UncheckedIOException;
import java.util.concurrent.Executors;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes one block at a time durable, so that recovery cannot take later damage to it for a torn
 * tail. Owned by the loop.
 *
 * <p>On a fast disk it syncs the block and then the {@link LogEndFile}. On a slow disk it syncs the
 * block and a {@link BlockCopy} concurrently, and the end file follows after the acknowledgement.
 * That saves one serial fsync, but takes more CPU and writes each byte twice. See
 * journal/block-copies.md.
 */
final class BlockCommitter {
  private static final Logger LOG = LoggerFactory.getLogger(BlockCommitter.class);

  /** With a sync of 5 ms, the end file covers a block 10 ms after its acknowledgement. */
  static final long END_FILE_DELAY_NANOS = 5_000_000;

  /** How many more slow than fast syncs of the end file enable copies, and conversely. */
  static final int MODE_CHANGE_SYNC_COUNT = 8;

  private final EventLoop loop;
  private final BlockingExecutor writeExecutor;
  private final BlockWriter writer;
  private final BlockCopyWriter copyWriter;
  private final LogEndFile endFile;
  private @Nullable BlockingExecutor copyExecutor;
  private long slowSyncNanos = Long.MAX_VALUE;
  private int slowSyncScore;
  private boolean isDiskSlow;
  private int runningWriteCount;
  private long durablePosition;
  private boolean isEndFileWritePending;
  private long copyDiscardPosition = Long.MAX_VALUE;

  BlockCommitter(
      Disk disk,
      EventLoop loop,
      BlockingExecutor writeExecutor,
      BlockWriter writer,
      long ownerStamp,
      long durablePosition) {
    this.loop = loop;
    this.writeExecutor = writeExecutor;
    this.writer = writer;
    this.durablePosition = durablePosition;
    copyWriter = new BlockCopyWriter(disk);
    endFile = new LogEndFile(disk, ownerStamp, durablePosition);
  }

  void enableCopies(BlockingExecutor executor, long slowSyncNanos) {
    copyExecutor = executor;
    this.slowSyncNanos = slowSyncNanos;
  }

  /**
   * Passes the durable position to {@code callback} once {@code block} may be acknowledged. Without
   * a block, it only syncs the end file.
   */
  void commitBlock(@Nullable Block block, LongConsumer callback) {
    long endPosition = block == null ? durablePosition : block.getEndPosition();
    BlockingExecutor executor = copyExecutor;
    if (block == null || executor == null || !isDiskSlow || !BlockCopyWriter.canCopy(block)) {
      boolean discardsCopies = endPosition > copyDiscardPosition;
      copyDiscardPosition = discardsCopies ? Long.MAX_VALUE : copyDiscardPosition;
      writeExecutor.submit(
          () -> {
            long syncNanos = writeEndFile(block == null ? endPosition : writer.writeBlock(block));
            if (discardsCopies) {
              copyWriter.deleteFiles();
            }
            return syncNanos;
          },
          syncNanos -> {
            recordEndFileSync(syncNanos);
            durablePosition = endPosition;
            callback.accept(endPosition);
          });
      return;
    }
    Runnable finishWrite =
        () -> {
          if (--runningWriteCount == 0) {
            durablePosition = endPosition;
            scheduleEndFileWrite(executor, END_FILE_DELAY_NANOS);
            callback.accept(endPosition);
          }
        };
    runningWriteCount = 2;
    writeExecutor.submit(() -> writer.writeBlock(block), unused -> finishWrite.run());
    executor.submit(
        Executors.callable(() -> copyWriter.writeCopy(block), true), unused -> finishWrite.run());
  }

  /** Deletes the copies once the end file covers the segment's first block at {@code position}. */
  void discardCopiesAt(long position) {
    copyDiscardPosition = position;
  }

  /** The executors must have stopped. Blocks. */
  void close() {
    try {
      if (isEndFileWritePending) {
        endFile.writePosition(durablePosition);
      }
    } catch (UncheckedIOException e) {
      LOG.warn(
          "Cannot update {}, so only copies cover the log's last blocks: {}",
          LogEndFile.FILE_NAME,
          e.getMessage());
    } finally {
      endFile.close();
      copyWriter.close();
    }
  }

  private void scheduleEndFileWrite(BlockingExecutor executor, long delayNanos) {
    if (isEndFileWritePending) {
      return;
    }
    isEndFileWritePending = true;
    loop.schedule(
        delayNanos,
        () -> {
          long position = durablePosition;
          executor.submit(
              () -> writeEndFile(position),
              syncNanos -> {
                recordEndFileSync(syncNanos);
                isEndFileWritePending = false;
                if (durablePosition > position) {
                  scheduleEndFileWrite(executor, Math.max(0, END_FILE_DELAY_NANOS - syncNanos));
                }
              });
        });
  }

  /** Returns the duration. Blocks. */
  private long writeEndFile(long position) {
    long startNanos = loop.nanoTime();
    endFile.writePosition(position);
    return loop.nanoTime() - startNanos;
  }

  private void recordEndFileSync(long syncNanos) {
    slowSyncScore += syncNanos >= slowSyncNanos ? 1 : -1;
    slowSyncScore = Math.max(0, Math.min(slowSyncScore, MODE_CHANGE_SYNC_COUNT));
    isDiskSlow = slowSyncScore == MODE_CHANGE_SYNC_COUNT || (isDiskSlow && slowSyncScore > 0);
  }
}
