package io.epochstream.server.node;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import io.epochstream.controller.ControlContext;
import io.epochstream.controller.metadata.ShardDescriptor;
import io.epochstream.controller.rebuild.BackupSource;
import io.epochstream.controller.rebuild.BackupSourceFinder;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.server.salvage.BackupRestorer;
import io.epochstream.server.salvage.Salvage;
import io.epochstream.shard.store.RowRepair;
import io.epochstream.shard.store.ShardRow;
import io.epochstream.storage.KeyValueStore;
import io.epochstream.storage.Scrubber;
import io.epochstream.storage.Scrubber.DamagedRow;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repairs the damaged rows that no replica has from the backup. It restores their shard to a
 * temporary store, which then answers like a peer. Owned by the shard loop.
 */
final class BackupRowRepairer {
  private static final Logger LOG = LoggerFactory.getLogger(BackupRowRepairer.class);
  private static final long POLL_NANOS = 250_000_000;

  /** The time that the backup, and then the local store, gets to reach the other's index. */
  private static final long INDEX_TIMEOUT_NANOS = 60_000_000_000L;

  /**
   * The free space that the temporary store must leave, so that the disk does not count as full.
   */
  private static final long MIN_FREE_BYTES = 1L << 30;

  private final ControlContext context;
  private final KeyValueStore store;
  private final BlockingExecutor executor;
  private final Scrubber scrubber;
  private final BackupSourceFinder sourceFinder;
  private final BackupRestorer restorer;

  private final RepairFailures failures;

  private long repairedRowCount;
  private boolean running;

  BackupRowRepairer(
      ControlContext context, NodeEnvironment environment, Scrubber scrubber, NodeBackup backup) {
    this.context = context;
    this.scrubber = scrubber;
    failures = new RepairFailures(context.loop()::nanoTime);
    store = environment.store();
    executor = environment.bulkReadExecutor();
    sourceFinder = backup.repairSourceFinder;
    restorer = backup.restorer;
  }

  long getRepairedRowCount() {
    return repairedRowCount;
  }

  boolean mayHaveRow(DamagedRow row) {
    return !sourceFinder.equals(BackupSourceFinder.NONE) && failures.isRepairDue(row);
  }

  boolean isDeferred(DamagedRow row) {
    return failures.isDeferred(row);
  }

  /** Does nothing during another repair. {@code shard} was read after {@code rows} were listed. */
  void startRepair(ShardRow shard, List<DamagedRow> rows) {
    if (running) {
      return;
    }
    running = true;
    Repair repair = new Repair(shard, rows);
    executor.submit(
        // A restore writes the base, and the log after it, which can be as large.
        () -> store.getFreeBytes() - MIN_FREE_BYTES > 2 * shard.estimateShardBytes(store),
        hasSpace -> {
          if (hasSpace) {
            repair.pollSource();
          } else {
            repair.abandonRows(
                "the disk has no space for a copy of the shard", failures::deferRepair);
          }
        });
  }

  /** One restore of a shard. */
  private final class Repair {
    private final ShardRoute route;
    private final long minIndex;
    private final List<DamagedRow> remainingRows;
    private long deadlineNanos = context.loop().nanoTime() + INDEX_TIMEOUT_NANOS;

    Repair(ShardRow shard, List<DamagedRow> rows) {
      route = shard.route();
      minIndex = shard.appliedIndex();
      remainingRows = new ArrayList<>(rows);
    }

    private boolean isUsable(BackupSource source) {
      return source.groupId() == route.id()
          && source.startHash() == route.startHash()
          && source.endHash() == route.endHash()
          && source.last().index() >= minIndex;
    }

    /** The rows of a replica that has moved or split, or of a failing store, are tried again. */
    void pollSource() {
      BackupSourceFinder.Result result =
          sourceFinder.pollSources(
              ImmutableRangeSet.of(Range.closedOpen(route.startHash(), route.endHash())),
              this::isUsable);
      if (result == null) {
        context.loop().schedule(POLL_NANOS, this::pollSource);
        return;
      }
      if (result.failure() != null || context.replication().getGroupStatus(route.id()) == null) {
        running = false;
        return;
      }
      BackupSource source = result.sources().stream().filter(this::isUsable).findAny().orElse(null);
      if (source == null && !isTimedOut()) {
        context.loop().schedule(POLL_NANOS, this::pollSource);
      } else if (source == null) {
        abandonRows("it does not reach index " + minIndex, failures::deferRepair);
      } else if (source
          .history()
          .contradicts(context.replication().getLogs().getCommitHistory(route.id()))) {
        abandonRows("it has another history", failures::markLost);
      } else {
        restorer.restoreTemporarily(
            source,
            this::repairRows,
            () -> abandonRows("its restore has failed", failures::deferRepair));
      }
    }

    private boolean isTimedOut() {
      return context.loop().nanoTime() - deadlineNanos >= 0;
    }

    private void repairRows(Salvage.Rows restored, Runnable release) {
      deadlineNanos = context.loop().nanoTime() + INDEX_TIMEOUT_NANOS;
      repairRemainingRows(restored, release);
    }

    private void repairRemainingRows(Salvage.Rows restored, Runnable release) {
      List<DamagedRow> rows = List.copyOf(remainingRows);
      executor.submit(
          () -> rows.stream().map(row -> repairRow(restored, row.key())).toList(),
          statuses -> {
            remainingRows.clear();
            for (int index = 0; index < rows.size(); index++) {
              switch (statuses.get(index)) {
                case COMPLETE -> repairedRowCount++;
                case SUFFIX -> remainingRows.add(rows.get(index));
                // The replica deletes the row once it has applied the same entries.
                case ABSENT -> {}
                default -> failures.markLost(rows.get(index).key());
              }
            }
            if (remainingRows.isEmpty() || isTimedOut()) {
              LOG.info("Shard {} has finished a repair from the backup", route.id());
              release.run();
              running = false;
            } else {
              context.loop().schedule(POLL_NANOS, () -> repairRemainingRows(restored, release));
            }
          });
    }

    /**
     * Returns {@code COMPLETE} for a replaced row, and {@code SUFFIX} while the store lacks the
     * trim that explains the missing records. Blocks.
     */
    private RowRepair.Status repairRow(Salvage.Rows restored, byte[] key) {
      RowRepair.Reply reply =
          RowRepair.assembleRow(store, key, restored.store(), restored.route(), minIndex);
      ShardRow shard = ShardRow.read(store, route);
      if (shard == null || shard.appliedIndex() < minIndex) {
        return RowRepair.Status.ABSENT;
      }
      if (reply.status() == RowRepair.Status.COMPLETE
          || (reply.status() == RowRepair.Status.SUFFIX
              && shard.appliedIndex() >= reply.storedIndex())) {
        return scrubber.replaceRow(key, reply.value())
            ? RowRepair.Status.COMPLETE
            : RowRepair.Status.ABSENT;
      }
      return reply.status();
    }

    void abandonRows(String reason, Consumer<byte[]> failureRecorder) {
      running = false;
      ShardDescriptor shard = context.map().findShard(route.id());
      if (shard != null && shard.endHash() == route.endHash()) {
        LOG.error("Shard {} cannot repair its rows from the backup: {}", route.id(), reason);
        remainingRows.forEach(row -> failureRecorder.accept(row.key()));
      }
    }
  }
}
