package io.epochstream.resolver;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.epochstream.client.AsyncClient;
import io.epochstream.client.OutcomeDelivery;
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
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One resolver of a group. It is a standby until it acquires a lease, and then scans its share
 * until it loses the lease, the engine or its permission, or its group changes. All calls are on
 * the client's loop.
 */
final class GroupResolver {
  private static final Logger LOG = LoggerFactory.getLogger(Resolver.class);
  private static final int LEASE_COUNT = 4;

  /**
   * A standby connects to every replica of its leases. Workers that start together would all do so
   * at once, and delay the commits of the others. See journal/connection-bursts.md.
   */
  private static final long MAX_START_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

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

  void start() {
    loop.schedule(loop.getRandom().nextLong(MAX_START_DELAY_NANOS), this::connectToCluster);
  }

  private void connectToCluster() {
    if (!isStopped()) {
      checkPermission();
      joinGroup();
    }
  }

  private void joinGroup() {
    if (isStopped()) {
      return;
    }
    var unused =
        client
            .getOutcomeDelivery()
            .querySource(source::getGroup)
            .thenCompose(this::acquireLease)
            .exceptionallyAsync(this::retryJoin, loop);
  }

  private boolean isStopped() {
    return forbidden || stopCondition.getAsBoolean();
  }

  /** A token may allow a resolver to hold a lease, but not to list its share. */
  private void checkPermission() {
    sendListing(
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

  /** The next token may allow listings again. */
  private void joinGroupOncePermitted() {
    if (isStopped()) {
      return;
    }
    sendListing(
        response -> {
          if (response instanceof Response.Refused) {
            loop.schedule(MAX_RETRY_DELAY_NANOS, this::joinGroupOncePermitted);
          } else {
            joinGroup();
          }
        });
  }

  private void sendListing(Consumer<Response> callback) {
    ScanCursor cursor = new ScanCursor(loop.getRandom().nextLong(StreamHash.END), "");
    client.send(new Query.ListTailed(cursor, Query.ListTailed.Kind.ABSENT_STREAMS, 0, 1), callback);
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

  private CompletableFuture<@Nullable Void> acquireLease(String group) {
    String prefix = getNamePrefix(group);
    List<String> names =
        IntStream.range(0, LEASE_COUNT).mapToObj(i -> prefix + "lease-" + i).toList();
    return LeaseAcquisition.acquireLease(client, names, this::isStopped)
        .thenAccept(
            lease -> {
              LOG.info("The resolver holds the lease {}", lease.name());
              refreshLeases(new ResolverMembership(client, names, lease), group);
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

  private void refreshLeases(ResolverMembership membership, String group) {
    if (!isStopped()) {
      membership.refreshLeases();
      loop.schedule(REPLY_DELAY_NANOS, () -> updateShare(membership, group));
    }
  }

  private void updateShare(ResolverMembership membership, String group) {
    if (scans != null && scans.isListingForbidden()) {
      LOG.warn(
          "The resolver leaves its share to the others until its token has the admin grant on the prefix \"\"");
      stopScans();
      joinGroupOncePermitted();
      return;
    }
    if (scans != null && scans.hasGroupChanged()) {
      LOG.info("The resolver leaves the group {}, because its source now reports another", group);
      stopScans();
      joinGroup();
      return;
    }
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
      scans.startGroupScans(source, group, getNamePrefix(group));
    }
    loop.schedule(
        REFRESH_INTERVAL_NANOS - REPLY_DELAY_NANOS, () -> refreshLeases(membership, group));
  }

  private void stopScans() {
    if (scans != null) {
      scans.stop();
      scans = null;
    }
  }
}
