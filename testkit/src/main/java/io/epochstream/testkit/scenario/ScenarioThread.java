package io.epochstream.testkit.scenario;

import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import io.epochstream.client.cluster.ChannelOptions;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.client.cluster.RoutingChannel;
import io.epochstream.runtime.EventLoop;
import io.epochstream.runtime.netty.NettyEventLoop;
import io.epochstream.runtime.netty.NettyNetwork;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;

/** Runs a scenario on a real event loop and real sockets, for a caller on another thread. */
public final class ScenarioThread implements AutoCloseable {
  private final CompletableFuture<Void> failure = new CompletableFuture<>();
  private final NettyEventLoop loop =
      new NettyEventLoop("scenario", failure::completeExceptionally);
  private final List<HostAndPort> seeds;

  public ScenarioThread(List<HostAndPort> seeds) {
    this.seeds = seeds;
  }

  public EventLoop getLoop() {
    return loop;
  }

  /** Opens a channel to the cluster. Call it on the loop. */
  public ClusterChannel createChannel() {
    return new RoutingChannel(loop, new NettyNetwork(loop), seeds, ChannelOptions.DEFAULT);
  }

  /**
   * Runs {@code operation} on the loop, and blocks until it passes a result to its callback.
   *
   * @throws IllegalStateException after {@code timeout}, or once any task of the loop has thrown
   */
  public <T> T awaitResult(Duration timeout, Consumer<Consumer<T>> operation)
      throws InterruptedException {
    CompletableFuture<T> result = new CompletableFuture<>();
    loop.execute(() -> operation.accept(result::complete));
    try {
      CompletableFuture.anyOf(failure, result).get(timeout.toNanos(), TimeUnit.NANOSECONDS);
      return result.join();
    } catch (ExecutionException e) {
      throw new IllegalStateException("the scenario failed: " + Throwables.getRootCause(e), e);
    } catch (TimeoutException e) {
      throw new IllegalStateException(
          "the scenario made no progress for " + timeout.toSeconds() + " s", e);
    }
  }

  @Override
  public void close() {
    loop.close();
  }
}
