package io.epochstream.controller.network;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import io.epochstream.protocol.NodeInfo;
import io.epochstream.runtime.EventLoop;
import io.epochstream.runtime.Network;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Obtains an identity for a node with an empty disk. It never creates a cluster. Owned by one loop.
 */
public final class JoinClient {
  private static final Logger LOG = LoggerFactory.getLogger(JoinClient.class);
  private static final long MIN_RETRY_NANOS = 100_000_000;
  private static final long MAX_RETRY_NANOS = 2_000_000_000L;
  private static final int ATTEMPTS_PER_LOG_LINE = 15;

  /**
   * An enlisted node still asks the seeds, in case its source has stopped or the founder has
   * restarted.
   */
  private static final int ATTEMPTS_PER_SEED_REQUEST = 16;

  private final EventLoop loop;
  private final ControlClient client;
  private final NodeInfo node;
  private final List<HostAndPort> seeds;
  private final Consumer<Result> callback;
  private int attemptCount;

  /** The node that the founder named as the source of the first map, or null. */
  private @Nullable HostAndPort source;

  /**
   * The end of a join.
   *
   * @param founding whether this process saw the cluster before its founding, and so may create its
   *     first shards
   */
  public record Result(ControlMessage reply, boolean founding) {}

  private JoinClient(
      EventLoop loop,
      Network network,
      NodeInfo node,
      List<HostAndPort> seeds,
      Consumer<Result> callback) {
    this.loop = loop;
    this.node = node;
    this.seeds = seeds.stream().filter(seed -> !seed.equals(node.address())).toList();
    this.callback = callback;
    client = new ControlClient(loop, network, "");
    checkArgument(!this.seeds.isEmpty(), "--join must name a node other than %s", node.address());
  }

  /**
   * Asks {@code seeds} in turn, until it can pass {@link ControlMessage.Joined} or {@link
   * ControlMessage.Refused} to {@code callback}.
   */
  public static void joinCluster(
      EventLoop loop,
      Network network,
      NodeInfo node,
      List<HostAndPort> seeds,
      Consumer<Result> callback) {
    loop.execute(new JoinClient(loop, network, node, seeds, callback)::sendRequest);
  }

  private HostAndPort selectAddress() {
    if (source == null) {
      return seeds.get((attemptCount - 1) % seeds.size());
    }
    return attemptCount % ATTEMPTS_PER_SEED_REQUEST == 0
        ? seeds.get(attemptCount / ATTEMPTS_PER_SEED_REQUEST % seeds.size())
        : source;
  }

  private void sendRequest() {
    attemptCount++;
    client.sendRequest(
        selectAddress(),
        new ControlMessage.Join(node),
        reply -> {
          String reason;
          if (reply instanceof ControlMessage.Enlisted enlisted) {
            source = enlisted.source();
            reason = enlisted.progress();
          } else if (reply instanceof ControlMessage.Unavailable unavailable) {
            reason = unavailable.reason();
          } else {
            callback.accept(new Result(reply, source != null));
            return;
          }
          if (attemptCount % ATTEMPTS_PER_LOG_LINE == 0) {
            LOG.info("Still waiting to join: {}", reason);
          }
          int addressCount = source == null ? seeds.size() : 1;
          long delayNanos =
              Math.min(MAX_RETRY_NANOS, MIN_RETRY_NANOS * (1 + attemptCount / seeds.size()))
                  / addressCount;
          loop.schedule(loop.getRandom().nextLong(delayNanos / 2, delayNanos), this::sendRequest);
        });
  }
}
