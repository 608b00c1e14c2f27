package io.epochstream.controller.metadata;

import io.epochstream.protocol.MalformedDataException;
import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.runtime.EventLoop;
import io.epochstream.storage.Disk;
import java.util.List;
import java.util.concurrent.Executors;

/**
 * Keeps a recent copy of a {@link ClusterMap} on disk, so that a restarted node finds its peers
 * without the controller.
 */
public final class ClusterMapFile {
  private static final String FILE_NAME = "cluster.map";
  private static final long MIN_DELAY_NANOS = 100_000_000;

  /**
   * The file is rewritten whole, so this delay keeps the cost per second independent of its size.
   */
  private static final long DELAY_NANOS_PER_RECORD = 5_000_000;

  private final ClusterMap map;
  private final Disk disk;
  private final BlockingExecutor executor;
  private boolean dirty;
  private int savedNodeCount;

  /** Starts to save the changes of {@code map} on {@code executor}, which must be serial. */
  public ClusterMapFile(ClusterMap map, Disk disk, EventLoop loop, BlockingExecutor executor) {
    this.map = map;
    this.disk = disk;
    this.executor = executor;
    map.addListener(
        record -> {
          if (!dirty) {
            dirty = true;
            loop.schedule(
                MIN_DELAY_NANOS + map.getRecordCount() * DELAY_NANOS_PER_RECORD,
                () -> saveChanges(() -> {}));
          }
        });
  }

  /** Writes the map if it has changed, then runs {@code callback}. */
  public void saveChanges(Runnable callback) {
    if (!dirty) {
      callback.run();
      return;
    }
    dirty = false;
    savedNodeCount = map.getNodes().size();
    List<MetadataRecord> records = map.listRecords();
    executor.submit(
        Executors.callable(() -> writeRecords(disk, records), true), unused -> callback.run());
  }

  /** Runs {@code callback} once the file holds the address of every node that is in the map now. */
  public void saveNewNodes(Runnable callback) {
    if (savedNodeCount < map.getNodes().size()) {
      dirty = true;
      saveChanges(callback);
    } else {
      // An earlier write may be in flight.
      executor.submit(() -> true, unused -> callback.run());
    }
  }

  public static void writeRecords(Disk disk, List<MetadataRecord> records) {
    disk.replaceFile(FILE_NAME, MetadataCodec.encodeRecords(records));
  }

  /** Throws {@link MalformedDataException} if the file is missing or corrupt. */
  public static ClusterMap readMap(Disk disk) {
    byte[] contents = disk.readFile(FILE_NAME);
    try {
      ClusterMap map = new ClusterMap();
      MetadataCodec.decodeRecords(contents == null ? new byte[0] : contents)
          .forEach(map::mergeRecord);
      return map;
    } catch (MalformedDataException e) {
      throw new MalformedDataException(
          FILE_NAME
              + " is missing or corrupt ("
              + e.getMessage()
              + "); remove node.json and start the node with --join");
    }
  }
}
