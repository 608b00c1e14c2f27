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

  private final Disk disk;
  private final BlockingExecutor executor;

  /** {@code executor} must be serial. */
  StoppedHistoryFile(Disk disk, BlockingExecutor executor) {
    this.disk = disk;
    this.executor = executor;
  }

  /** Returns null if the file is missing or damaged. Blocks. */
  @Nullable HistoryStopped readStop() {
    byte[] encoded = disk.readFile(FILE_NAME);
    try {
      return encoded == null ? null : MetadataCodec.decodeValue(encoded, HistoryStopped.class);
    } catch (MalformedDataException e) {
      return null;
    }
  }

  /** Writes {@code stop} in the background, or deletes the file if it is null. */
  void saveStop(@Nullable HistoryStopped stop) {
    executor.submit(Executors.callable(() -> updateFile(stop), true), unused -> {});
  }

  private void updateFile(@Nullable HistoryStopped stop) {
    if (stop != null) {
      disk.replaceFile(FILE_NAME, MetadataCodec.encodeValue(stop));
    } else if (disk.listFiles().contains(FILE_NAME)) {
      disk.deleteFile(FILE_NAME);
      disk.syncDirectory();
    }
  }
}
