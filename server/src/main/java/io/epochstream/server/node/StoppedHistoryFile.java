package io.epochstream.server.node;

import io.epochstream.controller.metadata.MetadataCodec;
import io.epochstream.controller.network.ControlMessage.HistoryStopped;
import io.epochstream.protocol.MalformedDataException;
import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.storage.Disk;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * Exists while another history of the cluster has stopped this node. Without it, a restarted node
 * would acknowledge writes until it reached that history again.
 */
final class StoppedHistoryFile {
  static final String FILE_NAME = "history.stopped";

  /**
   * Holds a stop that an operator had ended before this node joined. Stopped peers still send it.
   */
  private static final String RESUMED_FILE_NAME = "history.resumed";

  private final Disk disk;
  private final BlockingExecutor executor;

  /** {@code executor} must be serial. */
  StoppedHistoryFile(Disk disk, BlockingExecutor executor) {
    this.disk = disk;
    this.executor = executor;
  }

  /** Returns null if the file is missing or damaged. Blocks. */
  @Nullable HistoryStopped readStop() {
    return readFile(FILE_NAME);
  }

  /**
   * Returns the stop of {@link #writeEndedStop}, unless {@code historyChecksum} outdates it.
   * Blocks.
   */
  @Nullable HistoryStopped readEndedStop(long historyChecksum) {
    HistoryStopped stop = readFile(RESUMED_FILE_NAME);
    if (stop != null && stop.stoppedChecksum() != historyChecksum) {
      writeEndedStop(disk, null);
      return null;
    }
    return stop;
  }

  /** Stores a {@code stop} that this node must not follow, or deletes it if it is null. Blocks. */
  static void writeEndedStop(Disk disk, @Nullable HistoryStopped stop) {
    updateFile(disk, RESUMED_FILE_NAME, stop);
  }

  /** A restore selects the directory's history. Blocks. */
  static void deleteFrom(Disk disk) {
    disk.deleteFileIfExists(FILE_NAME);
    disk.deleteFileIfExists(RESUMED_FILE_NAME);
  }

  private @Nullable HistoryStopped readFile(String fileName) {
    byte[] encoded = disk.readFile(fileName);
    try {
      return encoded == null ? null : MetadataCodec.decodeValue(encoded, HistoryStopped.class);
    } catch (MalformedDataException e) {
      return null;
    }
  }

  /** Writes {@code stop} in the background, or deletes the file if it is null. */
  void saveStop(@Nullable HistoryStopped stop) {
    executor.submit(
        Executors.callable(() -> updateFile(disk, FILE_NAME, stop), true), unused -> {});
  }

  private static void updateFile(Disk disk, String fileName, @Nullable HistoryStopped stop) {
    if (stop != null) {
      disk.replaceFile(fileName, MetadataCodec.encodeValue(stop));
    } else if (disk.listFiles().contains(fileName)) {
      disk.deleteFile(fileName);
      disk.syncDirectory();
    }
  }
}
