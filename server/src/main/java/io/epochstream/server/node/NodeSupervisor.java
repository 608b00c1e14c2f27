package io.epochstream.server.node;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import com.google.common.primitives.Longs;
import io.epochstream.runtime.netty.NettyEventLoop;
import io.epochstream.server.security.NodeSecurity;
import io.epochstream.storage.CorruptStorageException;
import io.epochstream.storage.FileDisk;
import io.epochstream.storage.FullDisk;
import io.epochstream.storage.UnreadableFileException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the process running when a write finds the disk full. It stops the {@link NodeServer} as a
 * crash would, releases the {@link SpaceReserve}, and starts another, which recovers from the log.
 * See journal/full-disk.md. Damage that the running node cannot repair causes such a restart too,
 * which quarantines the files, so that the node recovers from its peers or awaits a rebuild.
 */
final class NodeSupervisor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NodeSupervisor.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final long MIN_START_BYTES = 4L << 20;

  /**
   * A server that fails within this time had too little space. The next one waits for twice as
   * much, or for this time.
   */
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(30);

  private final ServerOptions options;
  private final RuntimeDecorator decorator;
  private final Consumer<Throwable> failureHandler;
  private final CountDownLatch closed = new CountDownLatch(1);

  /** Guarded by this object. */
  private @Nullable NodeServer server;

  private boolean hasFailed;

  /** {@code failureHandler} gets the other failures, as in {@link NodeServer#start}. */
  NodeSupervisor(
      ServerOptions options, RuntimeDecorator decorator, Consumer<Throwable> failureHandler) {
    this.options = options;
    this.decorator = decorator;
    this.failureHandler = failureHandler;
  }

  /**
   * Runs the node until {@link #close}. Throws if a start fails for another reason than a full
   * disk.
   *
   * @param startListener runs after the first start
   */
  void runNode(Runnable startListener) throws IOException, InterruptedException {
    boolean hasStarted = false;
    while (closed.getCount() > 0) {
      long startNanos = System.nanoTime();
      long startFreeBytes = hasFailed ? getFreeBytes(listReserves()) : 0;
      AtomicReference<@Nullable Throwable> restartCause = new AtomicReference<>();
      if (tryStartServer(restartCause)) {
        if (!hasStarted) {
          hasStarted = true;
          startListener.run();
        }
        superviseServer(restartCause);
      }
      Throwable failure = restartCause.get();
      if (isDamage(failure)) {
        LOG.error(
            "The node restarts, because it cannot repair this damage while it runs: {}",
            requireNonNull(failure).getMessage());
      } else if (failure != null) {
        hasFailed = true;
        LOG.error(
            "The disk is full, so the node releases its reserve and restarts: {}",
            Throwables.getRootCause(failure).getMessage());
        boolean isRepeated = System.nanoTime() - startNanos < RETRY_INTERVAL.toNanos();
        awaitSpace(
            Longs.constrainToRange(
                isRepeated ? 2 * startFreeBytes : 0, MIN_START_BYTES, SpaceReserve.SIZE_BYTES));
      }
    }
  }

  private static boolean isDamage(@Nullable Throwable failure) {
    return failure instanceof CorruptStorageException || failure instanceof UnreadableFileException;
  }

  private boolean tryStartServer(AtomicReference<@Nullable Throwable> restartCause)
      throws IOException {
    Consumer<Throwable> handler =
        failure -> {
          // A server that is being stopped fails in other ways too.
          if (FullDisk.isCauseOf(failure) || isDamage(failure) || restartCause.get() != null) {
            restartCause.compareAndSet(null, failure);
          } else {
            failureHandler.accept(failure);
          }
        };
    try {
      NodeServer started =
          NodeServer.start(options, decorator, handler, /* limitsCompactions= */ hasFailed);
      synchronized (this) {
        server = started;
      }
      return true;
    } catch (IOException | RuntimeException e) {
      if (!FullDisk.isCauseOf(e)) {
        throw e;
      }
      restartCause.set(e);
      return false;
    }
  }

  /** Returns once the server has stopped. */
  private void superviseServer(AtomicReference<@Nullable Throwable> restartCause)
      throws IOException, InterruptedException {
    List<SpaceReserve> reserves = listReserves();
    while (restartCause.get() == null && !awaitClose()) {
      reserves.forEach(SpaceReserve::updateFile);
    }
    try {
      stopServer(/* isGraceful= */ restartCause.get() == null);
    } catch (UncheckedIOException e) {
      // A file system that defers writes, such as NFS, reports the lack of space again on close.
      if (!FullDisk.isCauseOf(e)) {
        throw e;
      }
    }
  }

  /** Answers health checks meanwhile. */
  private void awaitSpace(long requiredBytes) throws IOException, InterruptedException {
    List<SpaceReserve> reserves = listReserves();
    reserves.forEach(SpaceReserve::releaseSpace);
    if (getFreeBytes(reserves) >= requiredBytes) {
      return;
    }
    String progress =
        "the disk is full; the node restarts once it has %d free bytes".formatted(requiredBytes);
    LOG.error("Waiting, because {}", progress);
    long retryNanos = System.nanoTime() + RETRY_INTERVAL.toNanos();
    try (NodeSecurity security = new NodeSecurity(options.security, options.host);
        NettyEventLoop loop = new NettyEventLoop("accept", failureHandler);
        NodePort port =
            new NodePort(
                loop, HostAndPort.fromParts(options.host, options.port), security.getTransport())) {
      port.setProgress(() -> progress);
      boolean isWaiting = true;
      while (isWaiting && !awaitClose()) {
        isWaiting =
            getFreeBytes(reserves)
                < (System.nanoTime() - retryNanos < 0 ? requiredBytes : MIN_START_BYTES);
      }
    }
  }

  private boolean awaitClose() throws InterruptedException {
    return closed.await(POLL_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** Returns one reserve for each file system, because the store may have its own. */
  private List<SpaceReserve> listReserves() throws IOException {
    Path storePath = options.dataDirectory.resolve(DataDirectory.STORE_NAME);
    boolean isStoreSeparate =
        Files.isDirectory(storePath)
            && !Files.getFileStore(storePath).equals(Files.getFileStore(options.dataDirectory));
    return Stream.of(options.dataDirectory, storePath)
        .limit(isStoreSeparate ? 2 : 1)
        .map(path -> new SpaceReserve(decorator.decorateSegmentDisk(new FileDisk(path))))
        .toList();
  }

  private static long getFreeBytes(List<SpaceReserve> reserves) {
    return reserves.stream().mapToLong(SpaceReserve::getFreeBytes).min().orElseThrow();
  }

  private synchronized void stopServer(boolean isGraceful) {
    NodeServer stopping = server;
    server = null;
    if (stopping != null && isGraceful) {
      stopping.close();
    } else if (stopping != null) {
      stopping.abort();
    }
  }

  /** Shuts the node down gracefully, unless it is still starting. */
  @Override
  public void close() {
    closed.countDown();
    stopServer(/* isGraceful= */ true);
  }
}
