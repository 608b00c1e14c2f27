package io.epochstream.testkit.simulation;

import static com.google.common.base.Preconditions.checkState;

import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.controller.metadata.ShardDescriptor;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.protocol.StreamHash;
import io.epochstream.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Creates streams with a TTL or a fixed expiry, and checks that none expires early. Its own clock
 * is correct. It also opens attempts as a worker whose clock may be wrong.
 */
final class ExpiryWorkload {
  static final String STREAM_PREFIX = "expiring/";

  private static final long INTERVAL_NANOS = 250_000_000;
  private static final long MIN_LIFETIME_MILLIS = 200;
  private static final long MAX_LIFETIME_MILLIS = Duration.ofMinutes(1).toMillis();

  /** Each change of leader can round shard time up by less than a millisecond. */
  private static final long ROUNDING_MILLIS = 5;

  private final SimulatedCluster cluster;
  private final EventLoop loop;
  private final ClusterChannel channel;
  private final List<ExpiringStream> streams = new ArrayList<>();
  private long workerClockOffsetMillis;
  private int unreachedShardCount;
  private int pendingRequestCount;
  private int roundCount;
  private boolean stopping;

  private record ExpiringStream(String name, Expiry expiry, long earliestExpiryMs) {}

  ExpiryWorkload(SimulatedCluster cluster) {
    this.cluster = cluster;
    SimulatedClient client = cluster.addClient("expiry");
    loop = client.loop;
    channel = client.openChannel();
    for (ShardDescriptor shard : cluster.placement.map.getShards()) {
      if (!shard.isController()) {
        unreachedShardCount++;
        Query query = new Query.Describe(findNameIn(shard.toRoute()));
        loop.execute(() -> sendRequest(query, response -> unreachedShardCount--));
      }
    }
    loop.execute(this::runRound);
  }

  /** Returns whether each founding shard has served a request, and so has read the wall clock. */
  boolean hasReachedAllShards() {
    return unreachedShardCount == 0;
  }

  void setWorkerClockOffsetMillis(long offsetMillis) {
    workerClockOffsetMillis = offsetMillis;
  }

  /** Stops after one more check of every stream. */
  void requestStop() {
    loop.execute(
        () -> {
          stopping = true;
          List.copyOf(streams).forEach(this::checkStream);
        });
  }

  boolean isStopped() {
    return stopping && pendingRequestCount == 0;
  }

  private static String findNameIn(ShardRoute route) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> "absent/" + index)
        .filter(name -> route.containsHash(StreamHash.hashName(name)))
        .findFirst()
        .orElseThrow();
  }

  private void runRound() {
    if (stopping) {
      return;
    }
    roundCount++;
    createStream(STREAM_PREFIX + roundCount);
    openAttempt("stamped/" + roundCount);
    for (int i = 0; i < Math.min(2, streams.size()); i++) {
      checkStream(cluster.scheduler.drawElement(streams));
    }
    loop.schedule(INTERVAL_NANOS, this::runRound);
  }

  private void createStream(String name) {
    long lifetimeMs = cluster.scheduler.drawLogUniform(MIN_LIFETIME_MILLIS, MAX_LIFETIME_MILLIS);
    long expiresAtMs = loop.currentTimeMillis() + lifetimeMs;
    Expiry expiry =
        loop.getRandom().nextBoolean()
            ? new Expiry(lifetimeMs, Expiry.UNSET)
            : new Expiry(Expiry.UNSET, expiresAtMs);
    sendRequest(
        new Command.Create(
            name, ContentKind.DEFAULT_CONTENT_TYPE, expiry, RecordBatch.EMPTY, false),
        response -> {
          checkState(
              response instanceof Response.Written,
              "violation: creating %s got %s",
              name,
              response);
          ExpiringStream stream = new ExpiringStream(name, expiry, expiresAtMs);
          if (expiry.ttlMs() != Expiry.UNSET && loop.getRandom().nextBoolean()) {
            leaseStream(stream);
          } else {
            streams.add(stream);
          }
        });
  }

  /** Takes a lease, and releases another reader's, which must not shorten the first. */
  private void leaseStream(ExpiringStream stream) {
    long leaseMs = loop.getRandom().nextLong(1, Command.RenewTtl.MAX_LEASE_MS);
    long leasedExpiryMs = loop.currentTimeMillis() + leaseMs + stream.expiry().ttlMs();
    sendRequest(
        new Command.RenewTtl(stream.name(), 1, leaseMs),
        response -> {
          streams.add(
              response instanceof Response.Done
                  ? new ExpiringStream(stream.name(), stream.expiry(), leasedExpiryMs)
                  : stream);
          sendRequest(
              new Command.RenewTtl(stream.name(), 2, leaseMs),
              renewal -> sendRequest(new Command.RenewTtl(stream.name(), 2, 0), release -> {}));
        });
  }

  /** Any response is valid: the attempt only offers its start time to the shard. */
  private void openAttempt(String name) {
    AttemptId attempt =
        new AttemptId(name, AttemptId.DEFAULT_PRODUCER, new Epoch(1, 1, 1), "worker");
    long startedAtMs = loop.currentTimeMillis() + workerClockOffsetMillis;
    channel.send(
        new Command.Open(attempt, startedAtMs, List.of(), 0, ContentKind.DEFAULT_CONTENT_TYPE, ""),
        response -> {});
    channel.send(new Command.Abort(attempt, startedAtMs), response -> {});
  }

  private void checkStream(ExpiringStream stream) {
    sendRequest(
        new Query.Describe(stream.name()),
        response -> {
          if (response instanceof Response.Described described && !described.stream().closed()) {
            return;
          }
          long earlyMs = stream.earliestExpiryMs() - loop.currentTimeMillis();
          checkState(
              earlyMs <= ROUNDING_MILLIS,
              "violation: %s expired at least %s ms early: %s",
              stream,
              earlyMs,
              response);
          streams.remove(stream);
          cluster.trace.countEvent("expiry: a stream expired", 1);
        });
  }

  /** Resends {@code request} until it has a definite response. */
  private void sendRequest(Request request, Consumer<Response> callback) {
    pendingRequestCount++;
    channel.send(
        request,
        response -> {
          if (response instanceof Response.Refused refusal && refusal.code().isRetryable()) {
            loop.schedule(
                INTERVAL_NANOS,
                () -> {
                  pendingRequestCount--;
                  sendRequest(request, callback);
                });
          } else {
            pendingRequestCount--;
            callback.accept(response);
          }
        });
  }
}
