package io.epochstream.runtime.netty;

import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.EventLoop;
import io.epochstream.runtime.WorkingSet;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.unix.Socket;
import io.netty.util.ReferenceCountUtil;
import java.security.SecureRandom;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An {@link EventLoop} on a daemon thread of its own, which also serves Netty channels.
 *
 * <p>An application that embeds the client chooses Netty's version. Pacing, direct reads and the
 * busy time need the API of 4.2, so with 4.1 this is Netty's standard loop.
 */
public final class NettyEventLoop implements EventLoop, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NettyEventLoop.class);
  private static final long SHUTDOWN_TIMEOUT_SECONDS = 5;
  private static final int MAX_SPARE_BUFFER_BYTES = 2 << 10;

  private final io.netty.channel.EventLoop delegate;

  /** The same object as {@link #delegate}, or null with Netty 4.1. */
  private final @Nullable PacedIoEventLoop pacedLoop;

  private final Consumer<Throwable> failureHandler;
  private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
  private @Nullable ByteBuf spareBuffer;

  /** Creates a loop that logs the exceptions of its tasks. */
  public NettyEventLoop(String threadName) {
    this(threadName, failure -> LOG.error("A task failed on event loop {}", threadName, failure));
  }

  /** Creates a loop that passes the exceptions of its tasks to {@code failureHandler}. */
  public NettyEventLoop(String threadName, Consumer<Throwable> failureHandler) {
    this.failureHandler = failureHandler;
    if (NettyTransport.hasIoHandlerApi()) {
      pacedLoop = new PacedIoEventLoop(threadName);
      delegate = pacedLoop;
    } else {
      pacedLoop = null;
      delegate = NettyTransport.createStandardLoop(threadName);
    }
    delegate.terminationFuture().addListener(terminated -> ReferenceCountUtil.release(spareBuffer));
  }

  /** Returns the Netty loop, with which channels register. */
  public io.netty.channel.EventLoop getDelegate() {
    return delegate;
  }

  /** See {@link DirectReadHandler#setReader}. Otherwise the input passes through the pipeline. */
  void setDirectReader(
      Channel channel, Socket socket, DirectReadHandler.Reader reader, WorkingSet workingSet) {
    if (pacedLoop != null) {
      pacedLoop.getDirectReadHandler().setReader(channel, socket, reader, workingSet);
    }
  }

  /**
   * Returns an empty buffer. On the loop, that is the last recycled one, which is still in the CPU
   * cache.
   */
  ByteBuf allocateBuffer() {
    ByteBuf buffer = isCurrentThread() ? spareBuffer : null;
    if (buffer == null) {
      return ByteBufAllocator.DEFAULT.ioBuffer();
    }
    spareBuffer = null;
    return buffer.clear();
  }

  /** Takes back a buffer from {@link #allocateBuffer}. Must be called on the loop. */
  void recycleBuffer(ByteBuf buffer) {
    if (spareBuffer == null
        && buffer.capacity() <= MAX_SPARE_BUFFER_BYTES
        && buffer.refCnt() == 1) {
      spareBuffer = buffer;
    } else {
      buffer.release();
    }
  }

  public boolean isCurrentThread() {
    return delegate.inEventLoop();
  }

  /** Queues {@code task}, or drops it if the loop has terminated. */
  @Override
  public void execute(Runnable task) {
    executeWithin(0, task);
  }

  @Override
  public void executeWithin(long maxDelayNanos, Runnable task) {
    try {
      if (pacedLoop != null) {
        pacedLoop.executeWithin(maxDelayNanos, () -> runGuarded(task));
      } else {
        delegate.execute(() -> runGuarded(task));
      }
    } catch (RejectedExecutionException e) {
      LOG.trace("Dropped a task that was submitted after termination", e);
    }
  }

  @Override
  public void executeAheadOfBacklog(Runnable task) {
    if (pacedLoop != null) {
      pacedLoop.addUrgentTask(() -> runGuarded(task));
    } else {
      execute(task);
    }
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    Future<?> future = delegate.schedule(() -> runGuarded(task), delayNanos, TimeUnit.NANOSECONDS);
    return () -> future.cancel(false);
  }

  @Override
  public void setMinPollInterval(long nanos) {
    if (pacedLoop != null) {
      pacedLoop.setMinPollInterval(nanos);
    }
  }

  /** Lets {@link #setMinPollInterval} also delay timers. Must be called on the loop. */
  public void delayTimersUntilPoll() {
    if (pacedLoop != null) {
      pacedLoop.delayTimersUntilPoll();
    }
  }

  private void runGuarded(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error failure) {
      failureHandler.accept(failure);
    }
  }

  @Override
  public long getBusyNanos() {
    return pacedLoop != null ? pacedLoop.getBusyNanos() : 0;
  }

  @Override
  public long nanoTime() {
    return System.nanoTime();
  }

  @Override
  public long currentTimeMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  /** Closes the loop's channels and stops its thread. Waits for that, unless called on the loop. */
  @Override
  public void close() {
    var termination = delegate.shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    if (!isCurrentThread()) {
      termination.awaitUninterruptibly(2 * SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }
  }
}
