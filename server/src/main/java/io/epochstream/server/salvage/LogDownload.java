package io.epochstream.server.salvage;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.net.HostAndPort;
import io.epochstream.controller.ControlContext;
import io.epochstream.controller.network.ControlMessage;
import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.storage.Disk;
import io.epochstream.storage.DiskFile;
import io.epochstream.storage.StorageOwner;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Copies the logs of some nodes into temporary directories, one chunk at a time. Owned by the shard
 * loop.
 */
final class LogDownload {
  private static final int MAX_SEND_COUNT = 3;

  private final SalvageEnvironment environment;
  private final BlockingExecutor executor;
  private final Consumer<String> failureHandler;
  private final List<Copy> copies = new ArrayList<>();

  /** The copy of one log of the node {@code nodeId}. */
  record Copy(int nodeId, String name, boolean replaced, Disk disk, StorageOwner owner) {}

  LogDownload(
      SalvageEnvironment environment, BlockingExecutor executor, Consumer<String> failureHandler) {
    this.environment = environment;
    this.executor = executor;
    this.failureHandler = failureHandler;
  }

  /** Omits this node's quarantined logs, which can be read where they are. */
  void copyLogs(List<Integer> nodeIds, Consumer<List<Copy>> callback) {
    Steps.forEach(nodeIds, this::copyNode, () -> callback.accept(copies));
  }

  private void copyNode(int nodeId, Runnable next) {
    sendRequest(
        nodeId,
        new ControlMessage.ListLogs(),
        ControlMessage.LogList.class,
        1,
        list ->
            Steps.forEach(
                list.logs().stream()
                    .filter(
                        log ->
                            nodeId != environment.context().nodeId()
                                || log.name().equals(LogServer.CURRENT_LOG_NAME))
                    .toList(),
                (log, nextLog) -> copyLog(nodeId, log, nextLog),
                next));
  }

  private void copyLog(int nodeId, ControlMessage.LogList.Log log, Runnable next) {
    executor.submit(
        environment.files()::createDisk,
        disk -> {
          Copy copy =
              new Copy(
                  nodeId,
                  log.name(),
                  log.replaced(),
                  disk,
                  new StorageOwner(log.stamp(), log.previousStamp()));
          copies.add(copy);
          Steps.forEach(
              log.fileNames(), (fileName, nextFile) -> copyFile(copy, fileName, 0, nextFile), next);
        });
  }

  private void copyFile(Copy copy, String fileName, long offset, Runnable next) {
    sendRequest(
        copy.nodeId(),
        new ControlMessage.ReadLogFile(copy.name(), fileName, offset),
        ControlMessage.LogFileChunk.class,
        1,
        chunk ->
            executor.submit(
                () -> writeChunk(copy.disk(), fileName, offset, chunk.bytes()),
                byteCount -> {
                  if (byteCount == 0) {
                    next.run();
                  } else {
                    copyFile(copy, fileName, offset + byteCount, next);
                  }
                }));
  }

  private static int writeChunk(Disk disk, String fileName, long offset, byte[] bytes) {
    checkState(fileName.matches("\\w+\\.\\w+"), "'%s' is not the name of a log file", fileName);
    checkState(
        disk.getFreeBytes() > SalvageFiles.MIN_FREE_BYTES,
        "the disk has no space for copies of the logs");
    try (DiskFile file = offset == 0 ? disk.createFile(fileName) : disk.openFile(fileName)) {
      file.write(offset, ByteBuffer.wrap(bytes));
    }
    return bytes.length;
  }

  private <T> void sendRequest(
      int nodeId, ControlMessage request, Class<T> replyType, int sendCount, Consumer<T> callback) {
    ControlContext context = environment.context();
    HostAndPort address = context.map().findAddress(nodeId);
    if (address == null) {
      failureHandler.accept("the address of node " + nodeId + " is unknown");
      return;
    }
    context
        .client()
        .sendRequest(
            address,
            request,
            reply -> {
              if (replyType.isInstance(reply)) {
                callback.accept(replyType.cast(reply));
              } else if (sendCount < MAX_SEND_COUNT) {
                sendRequest(nodeId, request, replyType, sendCount + 1, callback);
              } else {
                failureHandler.accept("cannot copy the logs of node " + nodeId + ": " + reply);
              }
            });
  }
}
