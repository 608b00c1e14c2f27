package io.epochstream.client;

import io.epochstream.protocol.AttemptInfo;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.ScanCursor;
import io.epochstream.protocol.StreamHash;
import io.epochstream.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delivers the outcomes that workers lost, and closes the streams of ended workflows. It is
 * stateless, and several may run at once.
 *
 * <p>Two scans run independently on the client's event loop. The attempt scan costs in proportion
 * to the number of idle undecided attempts. The sweep visits every idle open stream, so it is rate
 * limited.
 */
public final class Resolver implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(Resolver.class);
  private static final long UNKNOWN_ALERT_MS = TimeUnit.MINUTES.toMillis(1);
  private static final int MAX_SWEEP_PAGE_SIZE = 500;

  /** The hash range that a scan skips after a failure, so that one lost shard blocks no other. */
  private static final long SKIPPED_HASH_RANGE = StreamHash.END / 64;

  private final AsyncClient client;
  private final EventLoop loop;
  private final StreamAdmin admin;
  private final OutcomeDelivery delivery;
  private final ResolverOptions options;
  private long nextAlertNanos;
  private volatile boolean closed;

  private Resolver(AsyncClient client, ResolverOptions options) {
    this.client = client;
    this.loop = client.getLoop();
    this.admin = client.getAdmin();
    this.delivery = client.getOutcomeDelivery();
    this.options = options;
    this.nextAlertNanos = loop.nanoTime();
  }

  /** Starts a resolver that uses the {@link OutcomeSource} of {@code client}. Thread-safe. */
  public static Resolver start(AsyncClient client, ResolverOptions options) {
    Resolver resolver = new Resolver(client, options);
    resolver.loop.execute(() -> resolver.scanAttempts(ScanCursor.START));
    if (options.sweepStreamsPerSecond() > 0) {
      resolver.loop.execute(() -> resolver.sweepStreams(ScanCursor.START));
    }
    return resolver;
  }

  /** Stops both scans after their current pages. Thread-safe. */
  @Override
  public void close() {
    closed = true;
  }

  private boolean isStopped() {
    return closed || client.isClosed();
  }

  private void scanAttempts(ScanCursor cursor) {
    if (isStopped()) {
      return;
    }
    var unused =
        admin
            .listAttempts(options.idleThreshold(), cursor)
            .exceptionally(error -> new Response.AttemptPage(List.of(), skipRange(cursor, error)))
            .thenCompose(
                page ->
                    processItems(page.attempts(), this::resolveAttempt)
                        .thenRun(
                            () -> {
                              ScanCursor next = page.next();
                              if (next != null) {
                                scanAttempts(next);
                              } else {
                                loop.schedule(
                                    options.pollInterval().toNanos(),
                                    () -> scanAttempts(ScanCursor.START));
                              }
                            }));
  }

  private CompletableFuture<Boolean> resolveAttempt(AttemptInfo attempt) {
    return delivery
        .settleAttempt(attempt)
        .thenCompose(
            outcome -> {
              if (OutcomeDelivery.isDecided(outcome)) {
                return admin
                    .describeStream(attempt.id().stream())
                    .thenCompose(delivery::closeIfWorkflowEnded);
              }
              if (outcome == Outcome.UNKNOWN
                  && attempt.idleMs() > UNKNOWN_ALERT_MS
                  && loop.nanoTime() - nextAlertNanos >= 0) {
                nextAlertNanos = loop.nanoTime() + TimeUnit.MILLISECONDS.toNanos(UNKNOWN_ALERT_MS);
                logger.error(
                    "The outcome of {} (reference '{}') is still unknown after {} ms; commit or abort it manually",
                    attempt.id(),
                    attempt.reference(),
                    attempt.idleMs());
              }
              return CompletableFuture.completedFuture(false);
            });
  }

  private void sweepStreams(ScanCursor cursor) {
    if (isStopped()) {
      return;
    }
    int rate = options.sweepStreamsPerSecond();
    int pageSize = Math.min(MAX_SWEEP_PAGE_SIZE, rate / 10 + 1);
    // A short page costs a full interval too, because the server may have scanned many rows for it.
    long pageIntervalNanos = TimeUnit.SECONDS.toNanos(pageSize) / rate;
    Query query =
        new Query.ListStreams(cursor, "", false, options.sweepIdleThreshold().toMillis(), pageSize);
    var unused =
        admin
            .sendRequest(query, Response.StreamPage.class)
            .exceptionally(error -> new Response.StreamPage(List.of(), skipRange(cursor, error)))
            .thenCompose(
                page ->
                    processItems(page.streams(), delivery::closeIfWorkflowEnded)
                        .thenRun(
                            () -> {
                              ScanCursor next = page.next();
                              if (next != null) {
                                loop.schedule(pageIntervalNanos, () -> sweepStreams(next));
                              } else {
                                loop.schedule(
                                    Math.max(
                                        pageIntervalNanos, options.sweepIdleThreshold().toNanos()),
                                    () -> sweepStreams(ScanCursor.START));
                              }
                            }));
  }

  /** Processes a page concurrently. A failed item is logged, and the next pass finds it again. */
  private <T> CompletableFuture<Void> processItems(
      List<T> items, Function<T, CompletableFuture<Boolean>> action) {
    return CompletableFuture.allOf(
        items.stream()
            .map(
                item ->
                    action
                        .apply(item)
                        .exceptionally(
                            error -> {
                              logFailure(item, error);
                              return false;
                            }))
            .toArray(CompletableFuture<?>[]::new));
  }

  private @Nullable ScanCursor skipRange(ScanCursor cursor, Throwable error) {
    logFailure(cursor, error);
    long hash = cursor.hash() + SKIPPED_HASH_RANGE;
    return hash < StreamHash.END ? new ScanCursor(hash, "") : null;
  }

  private void logFailure(Object subject, Throwable error) {
    Throwable cause = OutcomeDelivery.unwrapFailure(error);
    if (!isStopped() && !(cause instanceof StreamNotFoundException)) {
      logger.warn("The resolver skips {} until its next pass: {}", subject, cause.toString());
    }
  }
}
