package io.epochstream.server.node;

import io.epochstream.controller.ControlContext;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.replication.group.GroupStatus;
import io.epochstream.server.salvage.Salvage;
import io.epochstream.server.salvage.SalvageRunner;
import io.epochstream.shard.store.RowRepair;
import io.epochstream.shard.store.ShardRow;
import io.epochstream.storage.KeyValueStore;
import io.epochstream.storage.Scrubber;
import io.epochstream.storage.Scrubber.DamagedRow;
import io.epochstream.storage.wal.WriteAheadLog;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repairs the damaged rows that neither a replica nor the backup has from the node's own log, while
 * that has its first segment. It replays their shard to a temporary store, which then answers like
 * a peer. Owned by the shard loop.
 */
final class LogRowRepairer {
  private static final Logger LOG = LoggerFactory.getLogger(LogRowRepairer.class);
  private static final long POLL_NANOS = 250_000_000;

  private final ControlContext context;
  private final NodeEnvironment environment;
  private final Scrubber scrubber;
  private final SalvageRunner salvages;

  private final RepairFailures failures;

  private long repairedRowCount;
  private boolean running;

  LogRowRepairer(
      ControlContext context,
      NodeEnvironment environment,
      Scrubber scrubber,
      SalvageRunner salvages) {
    this.context = context;
    this.environment = environment;
    this.scrubber = scrubber;
    this.salvages = salvages;
    failures = new RepairFailures(context.loop()::nanoTime);
  }

  long getRepairedRowCount() {
    return repairedRowCount;
  }

  boolean mayHaveRow(DamagedRow row) {
    return failures.isRepairDue(row);
  }

  boolean isDeferred(DamagedRow row) {
    return failures.isDeferred(row);
  }

  /** Does nothing during another repair. */
  void startRepair(ShardRoute route, List<DamagedRow> rows) {
    if (running) {
      return;
    }
    running = true;
    List<byte[]> keys = rows.stream().map(DamagedRow::key).toList();
    environment
        .bulkReadExecutor()
        .submit(
            () -> WriteAheadLog.hasFirstSegment(environment.disk()),
            isComplete -> {
              if (isComplete) {
                pollReplay(route, keys);
              } else {
                finishRepair(route, keys);
              }
            });
  }

  private void pollReplay(ShardRoute route, List<byte[]> keys) {
    GroupStatus status = context.replication().getGroupStatus(route.id());
    if (status == null || !status.takesPartInRaft()) {
      running = false;
      return;
    }
    List<Salvage.Rows> replayed =
        salvages.pollLogReplay(route, context.replication().getLogs().getCommitHistory(route.id()));
    if (replayed == null) {
      context.loop().schedule(POLL_NANOS, () -> pollReplay(route, keys));
      return;
    }
    if (salvages.hasLogReplayFailed()) {
      salvages.closeLogReplay();
      keys.forEach(failures::deferRepair);
      running = false;
      return;
    }
    Runnable release = salvages.retainRows();
    environment
        .bulkReadExecutor()
        .submit(
            () -> keys.stream().map(key -> repairRow(route, replayed, key)).toList(),
            statuses -> {
              release.run();
              salvages.closeLogReplay();
              List<byte[]> lostKeys = new ArrayList<>();
              for (int index = 0; index < keys.size(); index++) {
                switch (statuses.get(index)) {
                  case COMPLETE -> repairedRowCount++;
                  case SUFFIX -> failures.deferRepair(keys.get(index));
                  default -> lostKeys.add(keys.get(index));
                }
              }
              finishRepair(route, lostKeys);
            });
  }

  /**
   * Returns {@code COMPLETE} for a replaced row, and {@code SUFFIX} while the store lacks the trim
   * that explains the missing records. Blocks.
   */
  private RowRepair.Status repairRow(ShardRoute route, List<Salvage.Rows> replayed, byte[] key) {
    KeyValueStore store = environment.store();
    RowRepair.Status status = RowRepair.Status.ABSENT;
    for (Salvage.Rows rows : replayed) {
      RowRepair.Reply reply =
          RowRepair.assembleRow(store, key, rows.store(), rows.route(), /* minIndex= */ 0);
      boolean isSuffix = reply.status() == RowRepair.Status.SUFFIX;
      ShardRow shard = ShardRow.read(store, route);
      if (RowRepair.hasRetainedRecords(store, key, reply)
          || (isSuffix && shard != null && shard.appliedIndex() >= reply.storedIndex())) {
        var unused = scrubber.replaceRow(key, reply.value());
        return RowRepair.Status.COMPLETE;
      }
      status = isSuffix ? RowRepair.Status.SUFFIX : status;
    }
    return status;
  }

  private void finishRepair(ShardRoute route, List<byte[]> remainingKeys) {
    running = false;
    remainingKeys.forEach(failures::markLost);
    if (remainingKeys.isEmpty()) {
      LOG.info("Shard {} has finished a repair from its log", route.id());
    } else {
      LOG.error(
          "Shard {} has {} damaged rows that no replica, backup or log has. Reads of their streams fail until those are trimmed or deleted",
          route.id(),
          remainingKeys.size());
    }
  }
}
