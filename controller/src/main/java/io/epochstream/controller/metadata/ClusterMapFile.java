package io.epochstream.controller.metadata;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.epochstream.protocol.MalformedDataException;
import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.runtime.EventLoop;
import io.epochstream.storage.Disk;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a recent copy of a {@link ClusterMap} on disk, so that a restarted node finds its peers
 * without the controller.
 *
 * <p>An old file is usable unless it precedes a {@link Rebuild}, without which the node cannot
 * identify its own groups. So a map with such a record has a second file, which an operator who
 * replaces the first leaves in place.
 */
public final class ClusterMapFile {
  public static final String FILE_NAME = "cluster.map";
  private static final String COPY_FILE_NAME = "cluster.map.copy";
  private static final long MIN_DELAY_NANOS = 100_000_000;

  /**
   * The file is rewritten whole, so this delay keeps the cost per second independent of its size.
   */
  private static final long DELAY_NANOS_PER_RECORD = 5_000_000;

  private final Function<List<MetadataRecord>, Contents> contentsFactory;
  private final ClusterMap map;
  private final Disk disk;
  private final BlockingExecutor executor;
  private boolean dirty;
  private int savedNodeCount;

  /**
   * The contents of the file, with the node that wrote it.
   *
   * @param clusterId empty in a file of release 0.1.0
   * @param stampClusterId the cluster that stamped the node's other files if that is not {@code
   *     clusterId}, or null
   */
  public record Contents(
      @JsonSetter(nulls = Nulls.AS_EMPTY) String clusterId,
      @JsonSetter(nulls = Nulls.AS_EMPTY) int nodeId,
      @JsonSetter(nulls = Nulls.SET) @Nullable String stampClusterId,
      List<MetadataRecord> records) {
    /** Returns null if the file is missing or damaged. */
    public static @Nullable Contents readFrom(Disk disk) {
      return readFrom(disk, FILE_NAME);
    }

    private static @Nullable Contents readFrom(Disk disk, String fileName) {
      byte[] encoded = disk.readFile(fileName);
      try {
        return encoded == null ? null : MetadataCodec.decodeValue(encoded, Contents.class);
      } catch (MalformedDataException e) {
        return null;
      }
    }

    public void writeTo(Disk disk) {
      byte[] encoded = MetadataCodec.encodeValue(this);
      disk.replaceFile(FILE_NAME, encoded);
      if (records.stream().anyMatch(Rebuild.class::isInstance)) {
        disk.replaceFile(COPY_FILE_NAME, encoded);
      }
    }
  }

  /** Starts to save the changes of {@code map} on {@code executor}, which must be serial. */
  public ClusterMapFile(
      Function<List<MetadataRecord>, Contents> contentsFactory,
      ClusterMap map,
      Disk disk,
      EventLoop loop,
      BlockingExecutor executor) {
    this.contentsFactory = contentsFactory;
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
    Contents contents = contentsFactory.apply(map.listRecords());
    executor.submit(
        Executors.callable(() -> contents.writeTo(disk), true), unused -> callback.run());
  }

  /** Runs {@code callback} once the file holds every record that is in the map now. */
  public void saveAll(Runnable callback) {
    dirty = true;
    saveChanges(callback);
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

  /** Throws {@link IllegalStateException} if the file is missing or damaged. */
  public static ClusterMap readMap(Disk disk) {
    Contents contents = Contents.readFrom(disk);
    if (contents == null) {
      throw new IllegalStateException(
          FILE_NAME + " is missing or damaged; start the node with --join to fetch it again");
    }
    ClusterMap map = new ClusterMap();
    contents.records().forEach(map::mergeRecord);
    Contents copy = Contents.readFrom(disk, COPY_FILE_NAME);
    if (copy != null && copy.clusterId().equals(contents.clusterId())) {
      copy.records().forEach(map::mergeRecord);
    }
    return map;
  }
}
