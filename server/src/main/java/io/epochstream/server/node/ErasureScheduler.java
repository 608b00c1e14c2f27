package io.epochstream.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Comparators;
import com.google.common.primitives.Longs;
import io.epochstream.replication.ReplicationService;
import io.epochstream.runtime.EventLoop;
import io.epochstream.shard.state.ShardContext;
import io.epochstream.storage.FullDisk;
import io.epochstream.storage.wal.WriteAheadLog;
import java.io.UncheckedIOException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes deleted, trimmed and withdrawn records from a node's files within the erasure deadline.
 * Otherwise only further writes would. Owned by the shard loop. See journal/erasure.md.
 */
final class ErasureScheduler {
  /** Has the wall clock time at which the last complete compaction started, in decimal. */
  static final String FILE_NAME = "erased";

  private static final Logger LOG = LoggerFactory.getLogger(ErasureScheduler.class);
  private static final Duration MAX_SETTLE_TIME = Duration.ofMinutes(10);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration MIN_IDLE_TIME = Duration.ofSeconds(10);
  private static final long IDLE_LOG_BYTES = 4 << 20;

  private final NodeEnvironment environment;
  private final EventLoop loop;
  private final WriteAheadLog log;
  private final ReplicationService replication;
  private final ShardContext shards;
  private final Duration step;

  /** The time for which followers and the backup can still get the entries before a pass. */
  private final Duration settleTime;

  private boolean compacting;
  private boolean closed;

  /** {@code step} is the time between two passes. Every second one compacts the store. */
  ErasureScheduler(
      NodeEnvironment environment,
      WriteAheadLog log,
      ReplicationService replication,
      ShardContext shards,
      Duration step) {
    this.environment = environment;
    this.log = log;
    this.replication = replication;
    this.shards = shards;
    this.step = step;
    loop = environment.loop();
    settleTime = Comparators.min(MAX_SETTLE_TIME, step.dividedBy(4));
    schedule(settleTime, this::startPasses);
  }

  void close() {
    closed = true;
  }

  private void schedule(Duration delay, Runnable task) {
    loop.schedule(
        delay.toNanos(),
        () -> {
          if (!closed) {
            task.run();
          }
        });
  }

  /** A node that restarts often must not skip its passes. A new one has nothing to erase yet. */
  private void startPasses() {
    long nowMs = loop.currentTimeMillis();
    environment
        .storeFlushExecutor()
        .submit(
            () -> {
              boolean isNew = environment.disk().readFile(FILE_NAME) == null;
              if (isNew) {
                writeFile(nowMs);
              }
              return isNew;
            },
            isNew -> schedule(isNew ? step : Duration.ZERO, this::runPass));
  }

  /**
   * Releases the entries that are older than {@code offloadAfter}, because only further writes
   * would remove the log's copy of the offloaded records. An almost idle log is emptied.
   */
  void releaseOldLog(Duration offloadAfter) {
    long startPosition = log.getAppendedPosition();
    schedule(
        Comparators.max(MIN_IDLE_TIME, offloadAfter),
        () -> {
          long recentBytes = log.getAppendedPosition() - startPosition;
          long oldBytes = log.getSizeBytes() - recentBytes;
          if (replication.areVotersAlive()) {
            if (recentBytes < IDLE_LOG_BYTES && log.getSizeBytes() > 2 * IDLE_LOG_BYTES) {
              log.startCleanSegment(replication::expireLog);
            } else if (oldBytes > 2 * IDLE_LOG_BYTES) {
              replication.expireLog(startPosition);
            }
          }
          releaseOldLog(offloadAfter);
        });
  }

  private void runPass() {
    schedule(step, this::runPass);
    long startMs = loop.currentTimeMillis();
    shards.eraseTrimmedRecords();
    log.startCleanSegment(
        position ->
            schedule(
                settleTime,
                () -> {
                  replication.expireLog(position);
                  shards.logErasure();
                  compactIfDue(startMs);
                }));
  }

  /** Each compaction may copy the whole store, so a restart does not cause one. */
  private void compactIfDue(long startMs) {
    if (compacting) {
      LOG.warn("Erasure is behind, because the compaction of the store takes longer than {}", step);
      return;
    }
    compacting = true;
    environment
        .storeFlushExecutor()
        .submit(
            () -> {
              byte[] contents = environment.disk().readFile(FILE_NAME);
              Long lastMs = contents == null ? null : Longs.tryParse(new String(contents, UTF_8));
              boolean isDue =
                  lastMs == null || Math.abs(startMs - lastMs) > step.plus(settleTime).toMillis();
              if (isDue) {
                environment.store().eraseDeletedRows();
              }
              return isDue;
            },
            isDue -> {
              compacting = isDue;
              if (isDue) {
                awaitCompaction(startMs);
              }
            });
  }

  private void awaitCompaction(long startMs) {
    environment
        .storeFlushExecutor()
        .submit(
            () -> {
              boolean isRunning = environment.store().isErasing();
              if (!isRunning) {
                writeFile(startMs);
              }
              return isRunning;
            },
            isRunning -> {
              compacting = isRunning;
              if (isRunning) {
                schedule(POLL_INTERVAL, () -> awaitCompaction(startMs));
              }
            });
  }

  private void writeFile(long timeMs) {
    try {
      environment.disk().replaceFile(FILE_NAME, Long.toString(timeMs).getBytes(UTF_8));
    } catch (UncheckedIOException e) {
      // On a full disk, the next pass merely compacts again.
      if (!FullDisk.isCauseOf(e)) {
        throw e;
      }
    }
  }
}
