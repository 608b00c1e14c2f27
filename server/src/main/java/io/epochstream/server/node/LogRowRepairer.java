package io.epochstream.server.node;

import io.epochstream.controller.ControlContext;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.replication.group.GroupStatus;
import io.epochstream.server.salvage.Salvage;
import io.epochstream.server.salvage.SalvageRunner;
import io.epochstream.shard.store.RowRepair;
import io.epochstream.storage.Scrubber;
import io.epochstream.storage.Scrubber.DamagedRow;
import io.epochstream.storage.wal.WriteAheadLog;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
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

  /** The keys of the rows that the log cannot supply. */
  private final Set<ByteBuffer> lostKeys = new HashSet<>();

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
  }

  long getRepairedRowCount() {
    return repairedRowCount;
  }

  boolean mayHaveRow(DamagedRow row) {
    return !lostKeys.contains(ByteBuffer.wrap(row.key()));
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
    Runnable release = salvages.retainRows();
    environment
        .bulkReadExecutor()
        .submit(
            () ->
                keys.stream()
                    .filter(key -> replayed.stream().noneMatch(rows -> repairRow(rows, key)))
                    .toList(),
            remainingKeys -> {
              release.run();
              salvages.closeLogReplay();
              repairedRowCount += keys.size() - remainingKeys.size();
              finishRepair(route, remainingKeys);
            });
  }

  /** Returns whether {@code replayed} has all records of the row {@code key}. Blocks. */
  private boolean repairRow(Salvage.Rows replayed, byte[] key) {
    RowRepair.Reply reply =
        RowRepair.assembleRow(
            environment.store(), key, replayed.store(), replayed.route(), /* minIndex= */ 0);
    if (reply.status() != RowRepair.Status.COMPLETE) {
      return false;
    }
    var unused = scrubber.replaceRow(key, reply.value());
    return true;
  }

  private void finishRepair(ShardRoute route, List<byte[]> remainingKeys) {
    running = false;
    remainingKeys.forEach(key -> lostKeys.add(ByteBuffer.wrap(key)));
    if (remainingKeys.isEmpty()) {
      LOG.info("Shard {} has repaired damaged rows from its log", route.id());
    } else {
      LOG.error(
          "Shard {} has {} damaged rows that no replica, backup or log has. Reads of their streams fail until those are trimmed or deleted",
          route.id(),
          remainingKeys.size());
    }
  }
}
