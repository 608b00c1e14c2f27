package io.epochstream.server.salvage;

import static java.util.Objects.requireNonNull;

import io.epochstream.core.ShardState;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.replication.group.CommitHistory;
import io.epochstream.replication.group.LogSummary;
import io.epochstream.replication.group.ReplicaGroup;
import io.epochstream.replication.log.SalvageLogs;
import io.epochstream.replication.log.SalvagedLog;
import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.runtime.EventLoop;
import io.epochstream.shard.ShardReplica;
import io.epochstream.shard.state.ShardContext;
import io.epochstream.shard.store.ShardRow;
import io.epochstream.storage.KeyValueStore;
import io.epochstream.storage.wal.LogEntry;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Applies a {@link SalvagedLog} to one shard in a temporary store, and then the logs of the
 * children that it splits off. Owned by the shard loop.
 */
final class ShardReplay {
  private final Workspace workspace;
  private final SalvagedLog log;
  private final List<ShardReplay> children = new ArrayList<>();
  private final List<Integer> coveredIds = new ArrayList<>();
  private ShardRow row;
  private ShardReplica replica;
  private long provenIndex;

  /** What the replays of one store share. */
  record Workspace(
      EventLoop loop,
      ShardContext context,
      KeyValueStore store,
      BlockingExecutor writeExecutor,
      BlockingExecutor readExecutor,
      SalvageLogs logs) {}

  /**
   * The stored state that a replay has reached.
   *
   * @param coveredIds the shard, and the children whose ranges it still has
   */
  record Result(
      ShardRoute route, LogSummary log, CommitHistory history, List<Integer> coveredIds) {}

  ShardReplay(Workspace workspace, ShardRow row, SalvagedLog log) {
    this.workspace = workspace;
    this.row = row;
    this.log = log;
    coveredIds.add(row.route().id());
    replica = openReplica(workspace, row);
  }

  void run(Consumer<Result> resultListener, Runnable callback) {
    workspace
        .readExecutor()
        .submit(
            log::findProvenIndex,
            index -> {
              provenIndex = index;
              applyLog(() -> finishReplay(resultListener, callback));
            });
  }

  private void finishReplay(Consumer<Result> resultListener, Runnable callback) {
    replica.writeCheckpoint(
        unused -> {
          replica.close();
          resultListener.accept(
              new Result(row.route(), log.summarize(), log.getHistory(), coveredIds));
          Steps.forEach(children, (child, next) -> child.run(resultListener, next), callback);
        });
  }

  private void applyLog(Runnable callback) {
    workspace
        .readExecutor()
        .submit(
            log::readEntries,
            entries -> {
              if (entries.isEmpty()) {
                callback.run();
              } else {
                applyEntries(
                    entries.iterator(),
                    () -> Steps.awaitApplied(workspace.loop(), replica, () -> applyLog(callback)));
              }
            });
  }

  /** A split without the child's log may not have committed, so the parent keeps that range. */
  private void applyEntries(Iterator<LogEntry> entries, Runnable callback) {
    while (entries.hasNext()) {
      LogEntry entry = entries.next();
      byte[] payload = SalvagedLog.getStateMachinePayload(entry);
      ShardRoute child = ShardReplica.findChildRoute(payload, row.route());
      if (child == null && entry.index() > provenIndex) {
        replica.applyUnproven(entry.index(), payload);
      } else {
        replica.apply(entry.index(), child == null ? payload : new byte[0]);
      }
      if (child != null) {
        SalvagedLog.Start start =
            SalvagedLog.findFirstStart(child.id(), entry.index(), workspace.logs().listAll());
        if (start != null && row.route().containsHash(child.startHash())) {
          splitShard(child, entry.index(), start, () -> applyEntries(entries, callback));
          return;
        }
        coveredIds.add(child.id());
      }
    }
    callback.run();
  }

  private void splitShard(
      ShardRoute child, long index, SalvagedLog.Start childStart, Runnable callback) {
    ShardRoute route = row.route();
    ShardRoute parent = new ShardRoute(route.id(), route.startHash(), child.startHash(), List.of());
    replica.writeCheckpoint(
        unused -> {
          replica.close();
          workspace
              .writeExecutor()
              .submit(
                  () -> {
                    ShardState state =
                        requireNonNull(ShardRow.read(workspace.store(), route)).state();
                    List<ShardRow> rows =
                        List.of(
                            new ShardRow(parent, index, index, state),
                            new ShardRow(child, index, index, state.copy()));
                    ShardRow.writeSplit(workspace.store(), rows.get(0), rows.get(1));
                    return Map.entry(
                        rows, new SalvagedLog(child.id(), childStart, workspace.logs()));
                  },
                  split -> {
                    row = split.getKey().get(0);
                    replica = openReplica(workspace, row);
                    children.add(
                        new ShardReplay(workspace, split.getKey().get(1), split.getValue()));
                    callback.run();
                  });
        });
  }

  private static ShardReplica openReplica(Workspace workspace, ShardRow row) {
    return openReplica(workspace.loop(), workspace.context(), row);
  }

  /** Opens a replica that only applies the entries that its caller passes. */
  static ShardReplica openReplica(EventLoop loop, ShardContext context, ShardRow row) {
    ShardReplica replica = ShardReplica.open(context, row);
    replica.attach(new DetachedGroup(loop));
    return replica;
  }

  /** The group of a replica that neither leads nor serves reads. */
  private record DetachedGroup(EventLoop loop) implements ReplicaGroup {
    @Override
    public void propose(byte[] entry) {
      throw new IllegalStateException("a replayed shard cannot lead");
    }

    @Override
    public void whenBatchDue(Runnable task) {
      loop.execute(task);
    }

    @Override
    public long getMajorityWallClockMs() {
      return loop.currentTimeMillis();
    }

    @Override
    public void confirmLeadership(Runnable callback) {}

    @Override
    public boolean isCurrentFollower() {
      return false;
    }

    @Override
    public void awaitReadIndex(Runnable callback) {}
  }
}
