package io.epochstream.client;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Sets;
import io.epochstream.client.cluster.RoutingChannel;
import io.epochstream.runtime.netty.NettyEventLoop;
import java.util.Collections;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * The boundary between callers' threads and the event loop of an {@link EpochStreamClient}. It
 * ensures that no caller waits for a loop that has stopped. Thread-safe.
 */
final class ClientThread implements Executor {
  private final NettyEventLoop loop = new NettyEventLoop("epochstream-client");
  private final Set<CompletableFuture<?>> awaitedFutures =
      Collections.synchronizedSet(Sets.newIdentityHashSet());
  private boolean closed;

  NettyEventLoop getLoop() {
    return loop;
  }

  /** Queues {@code task}, or throws {@link UnavailableException} after {@link #close}. */
  @Override
  public synchronized void execute(Runnable task) {
    checkOpen();
    loop.execute(task);
  }

  private synchronized void checkOpen() {
    if (closed) {
      throw new UnavailableException(RoutingChannel.CLOSED);
    }
  }

  /** Starts {@code operation} on the loop and waits for its result. */
  <T> T runOperation(Supplier<CompletableFuture<T>> operation) {
    return awaitResult(
        CompletableFuture.supplyAsync(operation, this).thenCompose(result -> result));
  }

  /** Makes {@link #close} fail {@code future}, whose completion may depend on a timer. */
  @SuppressWarnings("CollectionUndefinedEquality") // The set compares by identity.
  void failAtClose(CompletableFuture<?> future) {
    awaitedFutures.add(future);
    var unused = future.whenComplete((result, error) -> awaitedFutures.remove(future));
  }

  /** Waits for {@code future}. A refusal is thrown with the caller's stack trace. */
  @SuppressWarnings("CollectionUndefinedEquality") // The set compares by identity.
  <T> T awaitResult(CompletableFuture<T> future) {
    checkState(
        !loop.isCurrentThread(),
        "a callback on the client's event loop must not call a blocking method");
    awaitedFutures.add(future);
    try {
      checkOpen();
      return future.get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException("interrupted while waiting for the cluster");
    } catch (ExecutionException e) {
      if (e.getCause() instanceof EpochStreamException refusal) {
        throw EpochStreamException.fromRefusal(refusal.getRefusal());
      }
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    } finally {
      awaitedFutures.remove(future);
    }
  }

  /** Runs {@code lastTask}, stops the loop and fails all waiting callers. */
  void close(Runnable lastTask) {
    synchronized (this) {
      closed = true;
    }
    loop.execute(lastTask);
    loop.close();
    for (CompletableFuture<?> future : awaitedFutures.toArray(new CompletableFuture<?>[0])) {
      future.completeExceptionally(new UnavailableException(RoutingChannel.CLOSED));
    }
  }
}
