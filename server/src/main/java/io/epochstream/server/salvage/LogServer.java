package io.epochstream.server.salvage;

import com.google.common.primitives.Longs;
import io.epochstream.controller.network.ControlMessage;
import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.storage.Disk;
import io.epochstream.storage.DiskFile;
import io.epochstream.storage.StorageOwner;
import io.epochstream.storage.ZeroFillingFile;
import io.epochstream.storage.wal.WriteAheadLog;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Serves a node's current and quarantined logs to the salvages of all nodes. */
public final class LogServer {
  static final String CURRENT_LOG_NAME = "current";

  private static final int CHUNK_BYTES = 1 << 20;

  private final SalvageFiles.Entry currentLog;
  private final SalvageFiles files;
  private final BlockingExecutor executor;

  public LogServer(Disk disk, StorageOwner owner, SalvageFiles files, BlockingExecutor executor) {
    currentLog = new SalvageFiles.Entry(CURRENT_LOG_NAME, disk, owner, /* replaced= */ false);
    this.files = files;
    this.executor = executor;
  }

  public void listLogs(Consumer<ControlMessage> callback) {
    submit(
        () ->
            new ControlMessage.LogList(
                streamLogs()
                    .map(
                        log ->
                            new ControlMessage.LogList.Log(
                                log.name(),
                                log.replaced(),
                                log.owner().stamp(),
                                log.owner().previousStamp(),
                                WriteAheadLog.listScannedFileNames(log.logDisk())))
                    .toList()),
        callback);
  }

  /** A file that no log has, such as a segment that was released meanwhile, is empty. */
  public void readFile(ControlMessage.ReadLogFile request, Consumer<ControlMessage> callback) {
    submit(
        () ->
            new ControlMessage.LogFileChunk(
                streamLogs()
                    .filter(
                        log ->
                            log.name().equals(request.logName())
                                && WriteAheadLog.listScannedFileNames(log.logDisk())
                                    .contains(request.fileName()))
                    .findFirst()
                    .map(log -> readChunk(log.logDisk(), request))
                    .orElse(new byte[0])),
        callback);
  }

  private Stream<SalvageFiles.Entry> streamLogs() {
    return Stream.concat(Stream.of(currentLog), files.listEntries().stream());
  }

  private static byte[] readChunk(Disk disk, ControlMessage.ReadLogFile request) {
    try (DiskFile file = new ZeroFillingFile(disk.openDirectFile(request.fileName()))) {
      long remainingBytes = request.offset() < 0 ? 0 : file.getSize() - request.offset();
      byte[] chunk = new byte[(int) Longs.constrainToRange(remainingBytes, 0, CHUNK_BYTES)];
      if (chunk.length > 0) {
        file.read(request.offset(), ByteBuffer.wrap(chunk));
      }
      return chunk;
    }
  }

  private void submit(Supplier<ControlMessage> operation, Consumer<ControlMessage> callback) {
    executor.<ControlMessage>submit(
        () -> {
          try {
            return operation.get();
          } catch (UncheckedIOException | IllegalStateException e) {
            return new ControlMessage.Unavailable(e.toString());
          }
        },
        callback);
  }
}
