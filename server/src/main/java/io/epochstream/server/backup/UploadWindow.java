package io.epochstream.server.backup;

import io.epochstream.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Limits the bytes that a node uploads at once, and so the size of its objects, to what the link to
 * the store carries within a request's timeout. Owned by the shard loop.
 */
final class UploadWindow {
  /** The full window delays no upload. */
  private static final int OBJECTS_PER_WINDOW = 16;

  private static final int MAX_REDUCTION_FACTOR = 256;

  /** An upload that fails this late has probably timed out. */
  private static final long TIMEOUT_NANOS = 20_000_000_000L;

  /** Twice this duration is still within the timeout of a request. */
  private static final long FAST_UPLOAD_NANOS = 10_000_000_000L;

  /** The window then grows after slow uploads too, whose cause may be the store's latency. */
  private static final long PROBE_INTERVAL_NANOS = 600_000_000_000L;

  private final EventLoop loop;
  private final long maxWindowBytes;
  private final ArrayDeque<Upload> queuedUploads = new ArrayDeque<>();
  private long windowBytes;
  private long runningBytes;
  private long lastTimeoutNanos;

  /** An upload changes the window only if it has started since the last change. */
  private int changeCount;

  private record Upload(long sizeBytes, Consumer<Completion> starter) {}

  /** Reports the end of an upload. */
  interface Completion {
    void finishUpload(boolean succeeded);
  }

  UploadWindow(EventLoop loop, int maxObjectBytes) {
    this.loop = loop;
    maxWindowBytes = (long) OBJECTS_PER_WINDOW * maxObjectBytes;
    windowBytes = maxWindowBytes;
  }

  /** Returns the uncompressed size that ends an object. */
  long getMaxObjectBytes() {
    return Math.max(1, windowBytes / OBJECTS_PER_WINDOW);
  }

  /** Runs {@code starter} once the window has room for {@code sizeBytes}, or is empty. */
  void queueUpload(long sizeBytes, Consumer<Completion> starter) {
    queuedUploads.add(new Upload(sizeBytes, starter));
    startUploads();
  }

  private void startUploads() {
    while (!queuedUploads.isEmpty()
        && (runningBytes == 0
            || windowBytes == maxWindowBytes
            || runningBytes + queuedUploads.element().sizeBytes() <= windowBytes)) {
      Upload upload = queuedUploads.remove();
      long startNanos = loop.nanoTime();
      int startChangeCount = changeCount;
      runningBytes += upload.sizeBytes();
      upload
          .starter()
          .accept(
              succeeded -> {
                if (startChangeCount == changeCount) {
                  adjustWindow(upload.sizeBytes(), loop.nanoTime() - startNanos, succeeded);
                }
                runningBytes -= upload.sizeBytes();
                startUploads();
              });
    }
  }

  private void adjustWindow(long sizeBytes, long durationNanos, boolean succeeded) {
    long previousBytes = windowBytes;
    if (!succeeded && durationNanos >= TIMEOUT_NANOS) {
      lastTimeoutNanos = loop.nanoTime();
      windowBytes =
          Math.max(maxWindowBytes / MAX_REDUCTION_FACTOR, Math.min(windowBytes, runningBytes) / 4);
    } else if (succeeded
        // Only a full object shows what the link can carry.
        && sizeBytes >= getMaxObjectBytes()
        && (durationNanos < FAST_UPLOAD_NANOS
            || loop.nanoTime() - lastTimeoutNanos >= PROBE_INTERVAL_NANOS)) {
      windowBytes = Math.min(maxWindowBytes, 2 * windowBytes);
    }
    changeCount += windowBytes == previousBytes ? 0 : 1;
  }
}
