package io.epochstream.replication;

import io.epochstream.runtime.EventLoop;
import io.epochstream.storage.wal.WriteAheadLog;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Bounds the write-ahead log. A checkpoint writes the state of every group, flushes the store once,
 * and moves each group's marker. Entries below a marker are released later, once they leave the
 * retained part of the log.
 */
final class Checkpointer {
  /** A snapshot transfer may hold the log at this multiple of {@code retainedLogBytes}. */
  private static final int PINNED_RETENTION_FACTOR = 8;

  /**
   * A checkpoint cuts every write batch and memtable short. Within this time of the previous one,
   * the next therefore waits for {@code retainedLogBytes} instead of {@code checkpointBytes}.
   */
  private static final long PREFERRED_INTERVAL_NANOS = 5_000_000_000L;

  private final EventLoop loop;
  private final WriteAheadLog wal;
  private final ReplicationSettings settings;
  private final Consumer<Runnable> storeFlusher;
  private final Map<Integer, Replica> replicas;
  private boolean running;
  private long lastStartNanos;

  Checkpointer(NodeContext node, Consumer<Runnable> storeFlusher, Map<Integer, Replica> replicas) {
    loop = node.loop();
    lastStartNanos = loop.nanoTime() - PREFERRED_INTERVAL_NANOS;
    wal = node.wal();
    settings = node.settings();
    this.storeFlusher = storeFlusher;
    this.replicas = replicas;
  }

  void maintainLog() {
    releaseEntries();
    long limitBytes =
        loop.nanoTime() - lastStartNanos < PREFERRED_INTERVAL_NANOS
            ? settings.retainedLogBytes()
            : settings.checkpointBytes();
    if (!running
        && (wal.getPinningGroups(limitBytes).stream()
                .anyMatch(groupId -> needsCheckpoint(groupId, limitBytes))
            || replicas.values().stream().anyMatch(Checkpointer::hasNewMembership))) {
      running = true;
      lastStartNanos = loop.nanoTime();
      writeCheckpoint(() -> running = false);
    }
  }

  void writeCheckpoint(Runnable callback) {
    writeNextGroup(List.copyOf(replicas.keySet()).iterator(), new ArrayList<>(), callback);
  }

  /**
   * Writes one group at a time. All of them together would fill the loop, and delay every commit
   * for that long.
   */
  private void writeNextGroup(
      Iterator<Integer> groupIds, List<Runnable> markerUpdates, Runnable callback) {
    while (groupIds.hasNext()) {
      Replica replica = replicas.get(groupIds.next());
      if (replica != null && replica.getDriver().hasState()) {
        replica
            .getDriver()
            .writeCheckpoint(
                markerUpdate -> {
                  markerUpdates.add(markerUpdate);
                  writeNextGroup(groupIds, markerUpdates, callback);
                });
        return;
      }
    }
    storeFlusher.accept(
        () -> {
          markerUpdates.forEach(Runnable::run);
          callback.run();
        });
  }

  /**
   * Only a marker tells a restarted replica that a removal committed, so that it need not wait for
   * the removed node.
   */
  private static boolean hasNewMembership(Replica replica) {
    long index = replica.getLog().getMembershipIndex();
    return index > replica.getLog().getMarkerIndex()
        && index <= replica.getDriver().getCheckpointableIndex();
  }

  private boolean needsCheckpoint(int groupId, long limitBytes) {
    Replica replica = replicas.get(groupId);
    return replica != null
        && Math.min(
                replica.getDriver().getCheckpointableIndex(),
                wal.getLastPinningIndex(groupId, limitBytes))
            > replica.getLog().getMarkerIndex();
  }

  private void releaseEntries() {
    boolean honorPins = wal.getSizeBytes() / PINNED_RETENTION_FACTOR < settings.retainedLogBytes();
    for (int groupId : wal.getPinningGroups(settings.retainedLogBytes())) {
      long index =
          Math.min(
              wal.getSnapshotMarker(groupId).index(),
              wal.getLastPinningIndex(groupId, settings.retainedLogBytes()));
      Replica replica = replicas.get(groupId);
      if (replica != null && honorPins) {
        index = Math.min(index, replica.getSource().getPinnedIndex() - 1);
      }
      if (index >= wal.getFirstIndex(groupId)) {
        wal.releasePrefix(groupId, index);
      }
    }
  }
}
