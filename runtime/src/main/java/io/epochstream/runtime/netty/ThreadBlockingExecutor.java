package io.epochstream.runtime.netty;

import com.google.common.util.concurrent.Uninterruptibles;
import io.epochstream.runtime.BlockingExecutor;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * A {@link BlockingExecutor} on a fixed pool of daemon threads. Its callers bound what they submit.
 */
public final class ThreadBlockingExecutor implements BlockingExecutor, AutoCloseable {
  private final ThreadPoolExecutor pool;
  private final Executor loop;
  private final Consumer<Throwable> failureHandler;
  private volatile boolean abandoned;

  public ThreadBlockingExecutor(
      String threadName, int threadCount, Executor loop, Consumer<Throwable> failureHandler) {
    this.loop = loop;
    this.failureHandler = failureHandler;
    pool =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            new DefaultThreadFactory(threadName, true),
            new ThreadPoolExecutor.DiscardPolicy());
  }

  @Override
  public <T> void submit(Callable<T> operation, Consumer<T> callback) {
    pool.execute(
        () -> {
          try {
            T result = operation.call();
            if (!abandoned) {
              loop.execute(() -> callback.accept(result));
            }
          } catch (Exception | Error failure) {
            // Later operations may depend on the failed one, so they must not run.
            pool.shutdown();
            pool.getQueue().clear();
            if (!abandoned) {
              failureHandler.accept(failure);
            }
          }
        });
  }

  /**
   * Drops all operations without waiting. The running ones are interrupted, and get no callback.
   */
  public void abandon() {
    abandoned = true;
    pool.shutdownNow();
  }

  /** Waits for the submitted operations. Operations submitted later are dropped. */
  @Override
  public void close() {
    pool.shutdown();
    Uninterruptibles.awaitTerminationUninterruptibly(pool);
  }
}
