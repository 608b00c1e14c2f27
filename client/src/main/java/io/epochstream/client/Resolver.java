package io.epochstream.client;

import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.AttemptInfo;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.runtime.EventLoop;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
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
  private static final Logger LOG = LoggerFactory.getLogger(Resolver.class);
  private static final long UNKNOWN_ALERT_MS = TimeUnit.MINUTES.toMillis(1);
  private static final int MAX_SWEEP_PAGE_SIZE = 500;

  private final AsyncClient client;
  private final EventLoop loop;
  private final StreamAdmin admin;
  private final OutcomeDelivery delivery;
  private final ResolverOptions options;
  private final Set<AttemptId> runningAttempts = new HashSet<>();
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
    resolver.startAttemptScan();
    if (options.sweepStreamsPerSecond() > 0) {
      resolver.startStreamSweep();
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

  private void startAttemptScan() {
    new PeriodicScan<AttemptInfo>(
            loop,
            cursor ->
                admin
                    .listAttempts(options.idleThreshold(), cursor)
                    .thenApply(page -> new PeriodicScan.Page<>(page.attempts(), page.next())),
            this::resolveUnlessRunning,
            page -> Duration.ZERO,
            options.pollInterval(),
            this::isStopped)
        .start();
  }

  private void startStreamSweep() {
    int rate = options.sweepStreamsPerSecond();
    int pageSize = Math.min(MAX_SWEEP_PAGE_SIZE, rate / 10 + 1);
    long minIdleMs = options.sweepIdleThreshold().toMillis();
    // A short page inside a shard counts as full, because the server has scanned many rows for it.
    Function<PeriodicScan.Page<StreamInfo>, Duration> pageInterval =
        page ->
            Duration.ofSeconds(page.endsShard() ? page.items().size() : pageSize).dividedBy(rate);
    new PeriodicScan<StreamInfo>(
            loop,
            cursor ->
                admin
                    .sendRequest(
                        new Query.ListStreams(cursor, "", false, minIdleMs, pageSize),
                        Response.StreamPage.class)
                    .thenApply(page -> new PeriodicScan.Page<>(page.streams(), page.next())),
            delivery::closeIfWorkflowEnded,
            pageInterval,
            options.sweepIdleThreshold(),
            this::isStopped)
        .start();
  }

  /**
   * A pass lists an attempt again while an earlier pass still waits for the engine or the store.
   */
  private CompletableFuture<Boolean> resolveUnlessRunning(AttemptInfo attempt) {
    return runningAttempts.add(attempt.id())
        ? resolveAttempt(attempt)
            .whenComplete((result, error) -> runningAttempts.remove(attempt.id()))
        : CompletableFuture.completedFuture(false);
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
                LOG.error(
                    "The outcome of {} (reference '{}') is still unknown after {} ms; commit or abort it manually",
                    attempt.id(),
                    attempt.reference(),
                    attempt.idleMs());
              }
              return CompletableFuture.completedFuture(false);
            });
  }
}
