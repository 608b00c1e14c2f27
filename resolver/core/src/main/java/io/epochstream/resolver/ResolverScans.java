package io.epochstream.resolver;

import io.epochstream.client.AsyncClient;
import io.epochstream.client.EpochStreamException;
import io.epochstream.client.Outcome;
import io.epochstream.client.OutcomeDelivery;
import io.epochstream.client.OutcomeSource;
import io.epochstream.protocol.AttemptInfo;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Query.ListTailed;
import io.epochstream.protocol.ReservedNames;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.ScanCursor;
import io.epochstream.protocol.StreamHash;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.runtime.EventLoop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The scans of one share of a resolver's work. They run independently on the client's loop, and
 * divide the share's request rates by weight.
 */
final class ResolverScans {
  private static final Logger LOG = LoggerFactory.getLogger(Resolver.class);
  private static final long UNKNOWN_ALERT_MS = TimeUnit.MINUTES.toMillis(1);
  private static final int PAGE_SIZE = 500;
  private static final int TAILED_PAGE_SIZE = 256;

  private static final int WAITING_WRITER_WEIGHT = 128;

  /** For prepared attempts and ended workflows, which most often need the resolver. */
  private static final int URGENT_WEIGHT = 32;

  private static final int TAILED_WEIGHT = 4;
  private static final int BACKGROUND_WEIGHT = 1;

  private final AsyncClient client;
  private final EventLoop loop;
  private final OutcomeSource source;
  private final ResolverOptions options;
  private final long minIdleMs;
  private final ResolverMembership.Share share;
  private final BooleanSupplier stopCondition;
  private final EngineMonitor engine;

  /** Separate from {@link #engine}, whose calls may succeed without a request to the engine. */
  private final EngineMonitor groupQueries;

  private final RequestScheduler engineScheduler;
  private final RequestScheduler clusterScheduler;
  private long nextAlertNanos;
  private boolean stopped;
  private boolean hasGroupChanged;
  private boolean isListingForbidden;

  ResolverScans(
      AsyncClient client,
      OutcomeSource source,
      ResolverOptions options,
      ResolverMembership.Share share,
      BooleanSupplier stopCondition) {
    this.client = client;
    this.loop = client.getLoop();
    this.source = source;
    this.options = options;
    this.minIdleMs = options.idleThreshold().toMillis();
    this.share = share;
    this.stopCondition = stopCondition;
    engine = new EngineMonitor(loop, source);
    groupQueries = new EngineMonitor(loop, source);
    double rate = options.maxRequestsPerSecond() * share.rateFraction();
    engineScheduler =
        new RequestScheduler(
            loop,
            client.getOutcomeDelivery().getSourceExecutor(),
            rate,
            getPollingRate(),
            () -> source instanceof ResolverSource counted ? counted.getRequestCount() : 0,
            this::isStopped);
    clusterScheduler =
        new RequestScheduler(
            loop,
            Runnable::run,
            rate * ResolverOptions.CLUSTER_REQUEST_FACTOR,
            getPollingRate() * ResolverOptions.CLUSTER_REQUEST_FACTOR,
            () -> 0,
            this::isStopped);
    nextAlertNanos = loop.nanoTime();
  }

  /** Without a list of ended workflows, an idle open attempt is the first sign of a termination. */
  void startStandaloneScans() {
    startCommonScans(options.pollInterval());
  }

  void startGroupScans(ResolverSource groupSource, String group, String namePrefix) {
    scheduleGroupQuery(createRequests(TAILED_WEIGHT, /* polling= */ true), groupSource, group);
    startCommonScans(options.pollInterval().multipliedBy(10));
    startAttemptScan(
        TAILED_WEIGHT,
        cursor -> new ListTailed(cursor, ListTailed.Kind.OPEN_ATTEMPTS, minIdleMs, PAGE_SIZE),
        options.pollInterval().multipliedBy(2));
    // Ends a reader that arrives after the end of a workflow that never wrote.
    startTailedStreamScan(
        ListTailed.Kind.ABSENT_STREAMS,
        minIdleMs,
        options.pollInterval().multipliedBy(2),
        (requests, stream) -> requests.createAndCloseIfEnded(groupSource, stream.name()));
    if (share.listsEndedWorkflows()) {
      new EndedWorkflowScan(
              createRequests(URGENT_WEIGHT, /* polling= */ false),
              createRequests(BACKGROUND_WEIGHT, /* polling= */ true),
              groupSource,
              namePrefix + "checkpoint",
              options.pollInterval(),
              this::isStopped)
          .start();
      if (groupSource instanceof MigratingSource migrating) {
        new MigrationScan(
                createRequests(BACKGROUND_WEIGHT, /* polling= */ false),
                migrating,
                namePrefix + "migration",
                this::isStopped)
            .start();
      }
    }
  }

  private void scheduleGroupQuery(ScanRequests requests, ResolverSource groupSource, String group) {
    if (isStopped()) {
      return;
    }
    loop.schedule(
        options.pollInterval().multipliedBy(2).toNanos(),
        () -> {
          var unused =
              requests
                  .queryEngine(() -> groupQueries.callEngine(groupSource::getGroup))
                  .whenComplete(
                      (currentGroup, error) -> {
                        hasGroupChanged |= error == null && !group.equals(currentGroup);
                        scheduleGroupQuery(requests, groupSource, group);
                      });
        });
  }

  void stop() {
    stopped = true;
  }

  ResolverMembership.Share getShare() {
    return share;
  }

  long getEngineSilenceNanos() {
    return Math.max(engine.getSilenceNanos(), groupQueries.getSilenceNanos());
  }

  boolean hasGroupChanged() {
    return hasGroupChanged;
  }

  /** Returns whether the cluster has refused a listing with {@code FORBIDDEN}. */
  boolean isListingForbidden() {
    return isListingForbidden;
  }

  private double getPollingRate() {
    return options.getMaxPollsPerSecond() * share.rateFraction();
  }

  private boolean isStopped() {
    return stopped || stopCondition.getAsBoolean();
  }

  private ScanRequests createRequests(int weight, boolean polling) {
    return new ScanRequests(
        client,
        engine,
        clusterScheduler.createQueue(weight, polling),
        engineScheduler.createQueue(weight, polling));
  }

  private void startCommonScans(Duration openAttemptInterval) {
    RequestHandler handler =
        new RequestHandler(
            source,
            share.hashes(),
            createRequests(WAITING_WRITER_WEIGHT, /* polling= */ false),
            createRequests(BACKGROUND_WEIGHT, /* polling= */ true));
    new RequestListener(client, handler::handleRequest, this::isStopped).start();
    startAttemptScan(
        URGENT_WEIGHT,
        cursor -> new Query.ListAttempts(cursor, false, true, minIdleMs, PAGE_SIZE),
        options.pollInterval());
    startAttemptScan(
        BACKGROUND_WEIGHT,
        cursor -> new Query.ListAttempts(cursor, true, false, minIdleMs, PAGE_SIZE),
        openAttemptInterval);
    // Ends the readers of workflows that the engine's list omits or delays.
    startTailedStreamScan(
        ListTailed.Kind.OPEN_STREAMS,
        5 * minIdleMs,
        options.pollInterval().multipliedBy(5),
        (requests, stream) -> requests.delivery.closeIfWorkflowEnded(stream));
    if (options.sweepStreamsPerSecond() > 0) {
      startStreamSweep();
    }
  }

  private boolean isInShare(String stream, Predicate<ResolverSource> isOwned) {
    return share.hashes().contains(StreamHash.hashName(stream))
        && !stream.startsWith(ReservedNames.PREFIX)
        && (!(source instanceof ResolverSource owner) || isOwned.test(owner));
  }

  private <T extends Response> CompletableFuture<T> listPage(Query listing, Class<T> type) {
    return client
        .getAdmin()
        .sendRequest(listing, type)
        .whenComplete(
            (page, error) ->
                isListingForbidden |=
                    error != null
                        && OutcomeDelivery.unwrapFailure(error)
                            instanceof EpochStreamException refusal
                        && refusal.getCode() == ErrorCode.FORBIDDEN);
  }

  private void startAttemptScan(
      int weight, Function<ScanCursor, Query> listing, Duration passInterval) {
    ScanRequests requests = createRequests(weight, /* polling= */ true);
    CheckQueue checks = new CheckQueue(loop, requests.engineQueue, passInterval);
    new PeriodicScan<AttemptInfo>(
            loop,
            share.hashes(),
            client.getChannel()::findShardEnd,
            requests.clusterQueue,
            cursor ->
                listPage(listing.apply(cursor), Response.AttemptPage.class)
                    .thenApply(page -> new PeriodicScan.Page<>(page.attempts(), page.next())),
            attempt -> {
              if (isInShare(attempt.id().stream(), owner -> owner.mayOwnAttempt(attempt))) {
                checks.offerItem(
                    attempt.id(), attempt.idleMs(), () -> resolveAttempt(requests, attempt));
              }
              return CompletableFuture.completedFuture(false);
            },
            page -> Duration.ZERO,
            passInterval,
            this::isStopped)
        .start();
  }

  private CompletableFuture<Boolean> resolveAttempt(ScanRequests requests, AttemptInfo attempt) {
    return requests
        .delivery
        .settleAttempt(attempt)
        .thenCompose(
            outcome -> {
              if (OutcomeDelivery.isDecided(outcome)) {
                return requests.closeIfWorkflowEnded(attempt.id().stream());
              }
              if (outcome == Outcome.UNKNOWN) {
                logUnknownOutcome(attempt);
              }
              return CompletableFuture.completedFuture(false);
            });
  }

  private void logUnknownOutcome(AttemptInfo attempt) {
    if (attempt.idleMs() > UNKNOWN_ALERT_MS && loop.nanoTime() - nextAlertNanos >= 0) {
      nextAlertNanos = loop.nanoTime() + TimeUnit.MILLISECONDS.toNanos(UNKNOWN_ALERT_MS);
      LOG.error(
          "The outcome of {} (reference '{}') is still unknown after {} ms; commit or abort it manually",
          attempt.id(),
          attempt.reference(),
          attempt.idleMs());
    }
  }

  private void startTailedStreamScan(
      ListTailed.Kind kind,
      long streamIdleMs,
      Duration passInterval,
      BiFunction<ScanRequests, StreamInfo, CompletableFuture<Boolean>> check) {
    ScanRequests requests = createRequests(TAILED_WEIGHT, /* polling= */ true);
    CheckQueue checks = new CheckQueue(loop, requests.engineQueue, passInterval);
    // Listing much faster than the engine may be asked would only load the cluster.
    Duration pageInterval =
        Duration.ofMillis(Math.round(1000.0 * TAILED_PAGE_SIZE / (2 * getPollingRate())));
    startStreamScan(
        requests,
        cursor -> new ListTailed(cursor, kind, streamIdleMs, TAILED_PAGE_SIZE),
        Runnable::run,
        stream -> {
          checks.offerItem(stream.name(), stream.idleMs(), () -> check.apply(requests, stream));
          return CompletableFuture.completedFuture(false);
        },
        page -> page.endsShard() ? Duration.ZERO : pageInterval,
        passInterval);
  }

  private void startStreamSweep() {
    ScanRequests requests = createRequests(BACKGROUND_WEIGHT, /* polling= */ true);
    int rate = Math.max(1, (int) (options.sweepStreamsPerSecond() * share.rateFraction()));
    // Each page costs its shard a store iterator and a pass over the recently written streams.
    int pageSize = Math.min(PAGE_SIZE, rate);
    long sweepIdleMs = options.sweepIdleThreshold().toMillis();
    startStreamScan(
        requests,
        cursor -> new Query.ListStreams(cursor, "", false, sweepIdleMs, pageSize),
        new RequestScheduler(loop, Runnable::run, rate, rate, () -> 0, this::isStopped)
            .createQueue(1, /* polling= */ true),
        requests.delivery::closeIfWorkflowEnded,
        // A short page inside a shard counts as full, because the server has scanned many rows.
        page ->
            Duration.ofSeconds(page.endsShard() ? 0 : pageSize - page.items().size())
                .dividedBy(rate),
        options.sweepIdleThreshold());
  }

  private void startStreamScan(
      ScanRequests requests,
      Function<ScanCursor, Query> listing,
      Executor streamExecutor,
      Function<StreamInfo, CompletableFuture<Boolean>> processor,
      Function<PeriodicScan.Page<StreamInfo>, Duration> pageInterval,
      Duration passInterval) {
    new PeriodicScan<StreamInfo>(
            loop,
            share.hashes(),
            client.getChannel()::findShardEnd,
            requests.clusterQueue,
            cursor ->
                listPage(listing.apply(cursor), Response.StreamPage.class)
                    .thenApply(page -> new PeriodicScan.Page<>(page.streams(), page.next())),
            stream ->
                CompletableFuture.supplyAsync(
                        () ->
                            isInShare(
                                stream.name(),
                                owner -> owner.mayOwnStream(stream.name(), stream.reference())),
                        streamExecutor)
                    .thenCompose(
                        isOwned ->
                            isOwned
                                ? processor.apply(stream)
                                : CompletableFuture.completedFuture(false)),
            pageInterval,
            passInterval,
            this::isStopped)
        .start();
  }
}
