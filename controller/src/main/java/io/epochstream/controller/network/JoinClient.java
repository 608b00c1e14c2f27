package io.epochstream.controller.network;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import io.epochstream.protocol.Feature;
import io.epochstream.protocol.NodeInfo;
import io.epochstream.protocol.VersionRange;
import io.epochstream.runtime.EventLoop;
import io.epochstream.runtime.Network;
import java.util.List;
import java.util.SortedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Obtains an identity and a cluster map for a node. It never creates a cluster. Owned by one loop.
 *
 * <p>It first asks all seeds for their cluster, and then sends requests to that one cluster only.
 * It enlists with a founder only if every seed has answered that it belongs to none.
 */
public final class JoinClient {
  private static final Logger LOG = LoggerFactory.getLogger(JoinClient.class);
  private static final long MIN_RETRY_NANOS = 100_000_000;
  private static final long MAX_RETRY_NANOS = 2_000_000_000L;
  private static final int ATTEMPTS_PER_LOG_LINE = 10;

  /**
   * An enlisted node still asks the seeds, in case its source has stopped or the founder has
   * restarted.
   */
  private static final int ATTEMPTS_PER_SEED_REQUEST = 16;

  /** A node that takes this long for a request is probably overloaded with other joins. */
  private static final long SLOW_REQUEST_NANOS = 1_000_000_000L;

  /** Long enough for a third of a core to run the TLS handshakes of 3,000 nodes. */
  private static final long MAX_BACKOFF_NANOS = 180_000_000_000L;

  private final EventLoop loop;
  private final Network network;
  private final NodeInfo node;
  private final List<HostAndPort> seeds;
  private final Enlistment enlistment;
  private final Consumer<ControlMessage> callback;
  private String clusterId;
  private String progress = "they have not answered yet";
  private VersionRange featureLevels = Feature.SUPPORTED_LEVELS;
  private int attemptCount;
  private final Backoff seedBackoff = new Backoff();
  private final Backoff sourceBackoff = new Backoff();

  /** The backoff of the nodes that the current attempt asks. */
  private Backoff currentBackoff = seedBackoff;

  private long nextSeedRequestNanos;

  /** The node that the founder named as the source of the first map, or null. */
  private @Nullable HostAndPort source;

  /**
   * Prepares a join that passes {@link ControlMessage.Joined} or {@link ControlMessage.Refused} to
   * {@code callback}.
   *
   * @param clusterId the cluster that the node already belongs to, or empty
   */
  public JoinClient(
      EventLoop loop,
      Network network,
      NodeInfo node,
      String clusterId,
      List<HostAndPort> seeds,
      Enlistment enlistment,
      Consumer<ControlMessage> callback) {
    this.loop = loop;
    this.network = network;
    this.node = node;
    this.clusterId = clusterId;
    this.seeds = seeds.stream().filter(seed -> !seed.equals(node.address())).toList();
    this.enlistment = enlistment;
    this.callback = callback;
    checkArgument(!this.seeds.isEmpty(), "--join must name a node other than %s", node.address());
  }

  /** Sets the levels that the node supports, before {@link #start}. */
  public void setFeatureLevels(VersionRange levels) {
    featureLevels = levels;
  }

  /** Starts the join. May be called on any thread. */
  public void start() {
    loop.execute(() -> queryNodes(seeds));
  }

  /** Returns what the join is waiting for. */
  public String describeProgress() {
    return "the node is waiting for the nodes in --join: " + progress;
  }

  private void queryNodes(List<HostAndPort> addresses) {
    long startNanos = loop.nanoTime();
    SeedQueryResult.querySeeds(
        loop,
        network,
        addresses,
        queryResult -> {
          SortedMap<String, List<HostAndPort>> clusters = queryResult.addressesByClusterId();
          if (clusters.isEmpty()) {
            currentBackoff.recordRequest(startNanos);
          }
          if (queryResult.permitsFounding() && clusterId.isEmpty()) {
            sendJoin(addresses, 0);
          } else if (clusters.isEmpty()) {
            scheduleRetry(
                queryResult.permitsFounding()
                    ? "no node in --join belongs to cluster " + clusterId
                    : queryResult.describeUnreachableSeeds());
          } else if (clusters.size() > 1) {
            refuseJoin(
                "--join names nodes of several clusters, " + clusters + "; keep those of one");
          } else if (!clusterId.isEmpty() && !clusters.containsKey(clusterId)) {
            refuseJoin(
                "--join names nodes of "
                    + clusters
                    + ", but this node belongs to cluster "
                    + clusterId);
          } else {
            clusterId = clusters.firstKey();
            List<HostAndPort> members = clusters.values().iterator().next();
            sendJoin(List.of(members.get(loop.getRandom().nextInt(members.size()))), 0);
          }
        });
  }

  /** Tries {@code addresses} from {@code index} on, because only one of them can be a founder. */
  private void sendJoin(List<HostAndPort> addresses, int index) {
    long startNanos = loop.nanoTime();
    new ControlClient(loop, network, clusterId)
        .sendRequest(
            addresses.get(index),
            new ControlMessage.Join(node, enlistment.getClusterId(), featureLevels),
            reply -> {
              currentBackoff.recordRequest(startNanos);
              if (reply instanceof ControlMessage.Enlisted enlisted) {
                source = enlisted.source();
                String proposedId = enlisted.proposedClusterId();
                if (proposedId.isEmpty() || proposedId.equals(enlistment.getClusterId())) {
                  scheduleRetry(enlisted.progress());
                } else {
                  enlistment.storeClusterId(proposedId);
                  sendJoin(addresses, index);
                }
              } else if (!(reply instanceof ControlMessage.Unavailable unavailable)) {
                callback.accept(reply);
              } else if (index + 1 < addresses.size()) {
                sendJoin(addresses, index + 1);
              } else {
                scheduleRetry(unavailable.reason());
              }
            });
  }

  private void refuseJoin(String reason) {
    callback.accept(new ControlMessage.Refused(reason));
  }

  private void scheduleRetry(String reason) {
    progress = reason;
    if (++attemptCount % ATTEMPTS_PER_LOG_LINE == 0) {
      LOG.info("Still waiting to join: {}", reason);
    }
    long retryNanos =
        Math.min(MAX_RETRY_NANOS, MIN_RETRY_NANOS * (1 + attemptCount / seeds.size()));
    if (currentBackoff.equals(seedBackoff)) {
      nextSeedRequestNanos =
          loop.nanoTime()
              + seedBackoff.drawDelayNanos(
                  source == null ? retryNanos : ATTEMPTS_PER_SEED_REQUEST * retryNanos);
    }
    long seedDelayNanos = Math.max(0, nextSeedRequestNanos - loop.nanoTime());
    long sourceDelayNanos = sourceBackoff.drawDelayNanos(retryNanos);
    if (source == null || seedDelayNanos <= sourceDelayNanos) {
      currentBackoff = seedBackoff;
      loop.schedule(seedDelayNanos, () -> queryNodes(seeds));
    } else {
      currentBackoff = sourceBackoff;
      List<HostAndPort> addresses = List.of(source);
      loop.schedule(sourceDelayNanos, () -> queryNodes(addresses));
    }
  }

  /**
   * Doubles the delay after each slow request, because an overloaded node spends its time on
   * connections that have already timed out. A refused connection is not slow.
   */
  private final class Backoff {
    private long delayNanos;

    void recordRequest(long startNanos) {
      if (loop.nanoTime() - startNanos >= SLOW_REQUEST_NANOS) {
        delayNanos = Math.min(MAX_BACKOFF_NANOS, Math.max(SLOW_REQUEST_NANOS, 2 * delayNanos));
      }
    }

    long drawDelayNanos(long minNanos) {
      long limitNanos = Math.max(minNanos, delayNanos);
      return loop.getRandom().nextLong(limitNanos / 2, limitNanos);
    }
  }
}
