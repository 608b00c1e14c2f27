package io.epochstream.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.ReservedNames;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.ScanCursor;
import io.epochstream.protocol.StreamHash;
import io.epochstream.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One resolver of a group. It is a standby until it acquires a lease, and then scans its share
 * until it loses the lease or the engine. All calls are on the client's loop.
 */
final class GroupResolver {
  private static final Logger LOG = LoggerFactory.getLogger(Resolver.class);
  private static final int LEASE_COUNT = 4;
  private static final long REFRESH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long REPLY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long ENGINE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long MAX_RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final AsyncClient client;
  private final EventLoop loop;
  private final ResolverSource source;
  private final ResolverOptions options;
  private final BooleanSupplier stopCondition;
  private @Nullable ResolverScans scans;
  private boolean forbidden;

  GroupResolver(
      AsyncClient client,
      ResolverSource source,
      ResolverOptions options,
      BooleanSupplier stopCondition) {
    this.client = client;
    this.loop = client.getLoop();
    this.source = source;
    this.options = options;
    this.stopCondition = stopCondition;
  }

  void joinGroup() {
    if (isStopped()) {
      return;
    }
    checkPermission();
    var unused =
        client
            .getOutcomeDelivery()
            .querySource(source::getGroup)
            .thenCompose(group -> acquireLease(getNamePrefix(group)))
            .exceptionallyAsync(this::retryJoin, loop);
  }

  private boolean isStopped() {
    return forbidden || stopCondition.getAsBoolean();
  }

  /** A token may allow a resolver to hold a lease, but not to list its share. */
  private void checkPermission() {
    ScanCursor cursor = new ScanCursor(loop.getRandom().nextLong(StreamHash.END), "");
    client.send(
        new Query.ListTailed(cursor, Query.ListTailed.Kind.ABSENT_STREAMS, 0, 1),
        response -> {
          if (response instanceof Response.Refused refusal
              && refusal.code() == ErrorCode.FORBIDDEN) {
            forbidden = true;
            LOG.warn(
                "This process runs no resolver, because {}. Make sure that another does, such as 'epochstream resolver'",
                refusal.detail());
          }
        });
  }

  /** Includes the durations, so that a resolver with long ones cannot delay a share of the work. */
  private String getNamePrefix(String group) {
    String identity =
        List.of(
                group,
                options.idleThreshold(),
                options.pollInterval(),
                options.sweepIdleThreshold())
            .toString();
    return "%sresolvers/%s/"
        .formatted(ReservedNames.PREFIX, Hashing.murmur3_128().hashString(identity, UTF_8));
  }

  private CompletableFuture<@Nullable Void> acquireLease(String prefix) {
    List<String> names =
        IntStream.range(0, LEASE_COUNT).mapToObj(i -> prefix + "lease-" + i).toList();
    return LeaseAcquisition.acquireLease(client, names, this::isStopped)
        .thenAccept(
            lease -> {
              LOG.info("The resolver holds the lease {}", lease.name());
              refreshLeases(new ResolverMembership(client, names, lease), prefix + "checkpoint");
            });
  }

  private @Nullable Void retryJoin(Throwable error) {
    if (!isStopped()) {
      LOG.warn(
          "The resolver cannot join its group, and retries: {}",
          OutcomeDelivery.unwrapFailure(error).toString());
      loop.schedule(
          loop.getRandom().nextLong(REFRESH_INTERVAL_NANOS, MAX_RETRY_DELAY_NANOS),
          this::joinGroup);
    }
    return null;
  }

  private void refreshLeases(ResolverMembership membership, String checkpointStream) {
    if (!isStopped()) {
      membership.refreshLeases();
      loop.schedule(REPLY_DELAY_NANOS, () -> updateShare(membership, checkpointStream));
    }
  }

  private void updateShare(ResolverMembership membership, String checkpointStream) {
    boolean isEngineSilent = scans != null && scans.getEngineSilenceNanos() > ENGINE_TIMEOUT_NANOS;
    if (!membership.holdsLease() || (isEngineSilent && membership.hasOtherMembers())) {
      LOG.warn(
          "The resolver leaves its share to the others, because {}",
          membership.holdsLease()
              ? "the workflow engine does not answer it"
              : "its lease has expired");
      stopScans();
      joinGroup();
      return;
    }
    ResolverMembership.Share share = membership.computeShare();
    if (scans == null || !scans.getShare().equals(share)) {
      stopScans();
      scans = new ResolverScans(client, source, options, share, this::isStopped);
      scans.startGroupScans(source, checkpointStream);
    }
    loop.schedule(
        REFRESH_INTERVAL_NANOS - REPLY_DELAY_NANOS,
        () -> refreshLeases(membership, checkpointStream));
  }

  private void stopScans() {
    if (scans != null) {
      scans.stop();
      scans = null;
    }
  }
}
