package io.epochstream.resolver;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.epochstream.client.OutcomeDelivery;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.ScanCursor;
import io.epochstream.protocol.StreamHash;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.resolver.ResolverSource.EndedWorkflowPage;
import io.epochstream.runtime.EventLoop;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the engine's list of ended workflows, and closes their streams. Its cost follows the rate
 * at which workflows end. A stream that its worker has closed costs no request to the engine.
 *
 * <p>The list is eventually consistent. A pass therefore starts at the <i>watermark</i>, the newest
 * end time seen, as of two passes earlier, and so finds every item that appears at most one pass
 * interval late. Passes run at three intervals, so that most items are found at once and a long
 * window is listed rarely. The slowest stores its position for the next resolver.
 *
 * <p>All calls are on one event loop.
 */
final class EndedWorkflowScan {
  private static final Logger LOG = LoggerFactory.getLogger(Resolver.class);
  private static final Duration CHECKPOINT_INTERVAL = Duration.ofMinutes(2);

  /** A lookup that has waited this long is left to the sweep. */
  private static final Duration BACKGROUND_LOOKUP_LIFETIME = Duration.ofMinutes(5);

  /** Engines allow far fewer listings than other requests. */
  private static final long PAGE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final int MAX_WORKFLOW_FAILURES = 300;
  private static final int MAX_PENDING_WORKFLOWS = 10_000;
  private static final int MAX_CACHED_WORKFLOWS = 20_000;

  private final EventLoop loop;
  private final ScanRequests requests;
  private final ScanRequests backgroundRequests;
  private final CheckQueue backgroundLookups;
  private final ResolverSource source;
  private final ResolverCheckpoint checkpoint;
  private final Duration pollInterval;
  private final BooleanSupplier stopCondition;
  private final Map<EndedWorkflow, CompletableFuture<?>> pendingWorkflows = new LinkedHashMap<>();
  private final Cache<EndedWorkflow, Boolean> finishedWorkflows =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(MAX_CACHED_WORKFLOWS).build();
  private long watermarkMs;
  private long nextLogNanos;

  /** The passes of one interval. */
  private final class PassSeries {
    private final Duration interval;
    private final LongConsumer positionListener;
    private long sinceMs;
    private long nextSinceMs;
    private long watermarkAtStartMs;

    PassSeries(Duration interval, long sinceMs, LongConsumer positionListener) {
      this.interval = interval;
      this.sinceMs = sinceMs;
      this.nextSinceMs = sinceMs;
      this.watermarkAtStartMs = sinceMs;
      this.positionListener = positionListener;
    }

    void startPass() {
      sinceMs = nextSinceMs;
      nextSinceMs = watermarkAtStartMs;
      watermarkAtStartMs = watermarkMs;
      scanPage("");
    }

    private void scanPage(String pageToken) {
      if (pendingWorkflows.size() > MAX_PENDING_WORKFLOWS) {
        scheduleAction(PAGE_INTERVAL_NANOS, () -> scanPage(pageToken));
      } else {
        var unused = processPage(sinceMs, pageToken).thenAccept(this::scheduleNextPage);
      }
    }

    private void scheduleNextPage(EndedWorkflowPage page) {
      if (page.nextPageToken().isEmpty()) {
        positionListener.accept(nextSinceMs);
        scheduleAction(interval.toNanos(), this::startPass);
      } else {
        scheduleAction(PAGE_INTERVAL_NANOS, () -> scanPage(page.nextPageToken()));
      }
    }
  }

  EndedWorkflowScan(
      ScanRequests requests,
      ScanRequests backgroundRequests,
      ResolverSource source,
      String checkpointStream,
      Duration pollInterval,
      BooleanSupplier stopCondition) {
    this.loop = requests.loop;
    this.requests = requests;
    this.backgroundRequests = backgroundRequests;
    backgroundLookups =
        new CheckQueue(loop, backgroundRequests.engineQueue, BACKGROUND_LOOKUP_LIFETIME);
    this.source = source;
    this.checkpoint = new ResolverCheckpoint(requests.admin, checkpointStream);
    this.pollInterval = pollInterval;
    this.stopCondition = stopCondition;
    nextLogNanos = loop.nanoTime();
  }

  /** Starts from the newest page, so that no position depends on this machine's clock. */
  void start() {
    scheduleAction(
        pollInterval.toNanos(),
        () -> {
          var unused = processPage(0, "").thenAccept(this::startPasses);
        });
  }

  private void startPasses(EndedWorkflowPage newest) {
    long sinceMs = newest.workflows().stream().mapToLong(this::getPositionMs).min().orElse(0);
    for (Duration interval : List.of(pollInterval.multipliedBy(2), pollInterval.multipliedBy(10))) {
      scheduleAction(
          interval.toNanos(), new PassSeries(interval, sinceMs, position -> {})::startPass);
    }
    var unused =
        retryCall(checkpoint::readValue, Integer.MAX_VALUE)
            .thenAccept(
                stored ->
                    new PassSeries(CHECKPOINT_INTERVAL, stored.orElse(sinceMs), this::storePosition)
                        .startPass());
  }

  private void storePosition(long positionMs) {
    var unused =
        awaitAll(pendingWorkflows.values())
            .whenComplete(
                (result, error) -> {
                  var unusedWrite = retryCall(() -> checkpoint.writeValue(positionMs), 1);
                });
  }

  /** The limit keeps a position usable after the engine's clock has been set back. */
  private long getPositionMs(EndedWorkflow workflow) {
    return Math.min(workflow.endedAtMs(), loop.currentTimeMillis());
  }

  /** Lists a page and starts to process its workflows, without waiting for them. */
  private CompletableFuture<EndedWorkflowPage> processPage(long sinceMs, String pageToken) {
    return retryCall(
            () -> requests.queryEngine(() -> source.listEndedWorkflows(sinceMs, pageToken)),
            Integer.MAX_VALUE)
        .thenApply(
            page -> {
              page.workflows().forEach(this::processWorkflow);
              return page;
            });
  }

  private void processWorkflow(EndedWorkflow workflow) {
    watermarkMs = Math.max(watermarkMs, getPositionMs(workflow));
    if (pendingWorkflows.containsKey(workflow)
        || finishedWorkflows.getIfPresent(workflow) != null) {
      return;
    }
    CompletableFuture<?> result =
        retryCall(() -> closeWorkflowStreams(workflow), MAX_WORKFLOW_FAILURES);
    pendingWorkflows.put(workflow, result);
    var unused =
        result.whenComplete(
            (closed, error) -> {
              pendingWorkflows.remove(workflow);
              finishedWorkflows.put(workflow, true);
            });
  }

  private CompletableFuture<Boolean> closeWorkflowStreams(EndedWorkflow workflow) {
    return closeStreams(workflow.streams())
        .thenCompose(existing -> closeOtherStreams(workflow, existing))
        .thenCompose(
            existing ->
                existing.isEmpty()
                    ? createAndCloseIfTailed(workflow.streams().get(0))
                    : CompletableFuture.completedFuture(false));
  }

  private CompletableFuture<List<StreamInfo>> closeOtherStreams(
      EndedWorkflow workflow, List<StreamInfo> existing) {
    if (workflow.needsLookup(existing)) {
      return requests.queryEngine(workflow::lookUpStreams).thenCompose(this::closeStreams);
    }
    if (existing.isEmpty() && workflow.needsBackgroundLookup()) {
      backgroundLookups.offerItem(
          workflow,
          0,
          () ->
              backgroundRequests
                  .queryEngine(workflow::lookUpStreams)
                  .thenCompose(
                      names ->
                          workflow.streams().containsAll(names)
                              ? CompletableFuture.completedFuture(false)
                              : closeStreams(names).thenApply(found -> !found.isEmpty())));
    }
    return CompletableFuture.completedFuture(existing);
  }

  /** A workflow that never wrote gets a stream only if a reader waits for it. */
  private CompletableFuture<Boolean> createAndCloseIfTailed(String name) {
    ScanCursor cursor = new ScanCursor(StreamHash.hashName(name), "");
    return requests
        .admin
        .sendRequest(
            new Query.ListTailed(cursor, Query.ListTailed.Kind.ABSENT_STREAMS, 0, 1),
            Response.StreamPage.class)
        .thenCompose(
            page ->
                page.streams().stream().anyMatch(stream -> stream.name().equals(name))
                    ? requests.createAndCloseIfEnded(source, name)
                    : CompletableFuture.completedFuture(false));
  }

  /** Closes those of {@code names} whose owner has ended, and returns those that exist. */
  private CompletableFuture<List<StreamInfo>> closeStreams(List<String> names) {
    List<CompletableFuture<Optional<StreamInfo>>> results =
        names.stream().map(this::closeStream).toList();
    return awaitAll(results)
        .thenApply(done -> results.stream().flatMap(result -> result.join().stream()).toList());
  }

  private CompletableFuture<Optional<StreamInfo>> closeStream(String name) {
    return requests
        .admin
        .findStream(name)
        .thenCompose(
            stream ->
                stream.isPresent() && source.mayOwnStream(name, stream.get().reference())
                    ? requests
                        .delivery
                        .closeIfWorkflowEnded(stream.get())
                        .thenApply(closed -> stream)
                    : CompletableFuture.completedFuture(stream));
  }

  private static CompletableFuture<Void> awaitAll(
      Collection<? extends CompletableFuture<?>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
  }

  /** An outage of the cluster does not count toward {@code maxFailures}. */
  private <T> CompletableFuture<T> retryCall(Supplier<CompletableFuture<T>> call, int maxFailures) {
    CompletableFuture<T> result = new CompletableFuture<>();
    tryCall(call, maxFailures, result);
    return result;
  }

  private <T> void tryCall(
      Supplier<CompletableFuture<T>> call, int maxFailures, CompletableFuture<T> result) {
    var unused =
        call.get()
            .whenComplete(
                (value, error) -> {
                  if (error == null) {
                    result.complete(value);
                    return;
                  }
                  logFailure(error);
                  int remaining = maxFailures - (OutcomeDelivery.isRetryableRefusal(error) ? 0 : 1);
                  if (remaining == 0) {
                    result.completeExceptionally(error);
                  } else {
                    scheduleAction(RETRY_DELAY_NANOS, () -> tryCall(call, remaining, result));
                  }
                });
  }

  private void logFailure(Throwable error) {
    if (!stopCondition.getAsBoolean() && loop.nanoTime() - nextLogNanos >= 0) {
      nextLogNanos = loop.nanoTime() + LOG_INTERVAL_NANOS;
      LOG.warn(
          "A request for ended workflows failed: {}",
          OutcomeDelivery.unwrapFailure(error).toString());
    }
  }

  private void scheduleAction(long delayNanos, Runnable action) {
    if (!stopCondition.getAsBoolean()) {
      loop.schedule(delayNanos, action);
    }
  }
}
