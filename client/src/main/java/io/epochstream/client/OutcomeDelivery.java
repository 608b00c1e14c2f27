package io.epochstream.client;

import static java.util.Objects.requireNonNull;

import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.AttemptInfo;
import io.epochstream.protocol.InternalApi;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delivers an engine's outcomes to the cluster, for writers and the resolver alike. Futures
 * complete on the event loop.
 */
@InternalApi
public final class OutcomeDelivery {
  private static final Logger LOG = LoggerFactory.getLogger(OutcomeDelivery.class);
  private static final Duration SLOW_QUERY_THRESHOLD = Duration.ofSeconds(1);

  private final EventLoop loop;
  private final StreamAdmin admin;
  private final OutcomeSource source;
  private final Executor sourceExecutor;
  private final SourceCallLimiter limiter;

  public OutcomeDelivery(
      EventLoop loop,
      StreamAdmin admin,
      OutcomeSource source,
      Executor sourceExecutor,
      SourceCallLimiter limiter) {
    this.limiter = limiter;
    this.loop = loop;
    this.admin = admin;
    this.source = source;
    this.sourceExecutor = sourceExecutor;
  }

  public OutcomeSource getSource() {
    return source;
  }

  public Executor getSourceExecutor() {
    return sourceExecutor;
  }

  public SourceCallLimiter getLimiter() {
    return limiter;
  }

  public static boolean isRetryableRefusal(Throwable error) {
    return unwrapFailure(error) instanceof EpochStreamException refusal
        && refusal.getCode().isRetryable();
  }

  /** Returns the exception that a dependent stage wrapped in {@code error}. */
  public static Throwable unwrapFailure(Throwable error) {
    return error instanceof CompletionException && error.getCause() != null
        ? error.getCause()
        : error;
  }

  /**
   * Commits or aborts {@code attempt} if the engine has decided it, and returns the engine's
   * answer. The future fails if the engine or the cluster could not be reached.
   */
  public CompletableFuture<Outcome> settleAttempt(AttemptInfo attempt) {
    return deliverOutcome(attempt, querySource(() -> source.getOutcome(attempt)));
  }

  /** Like {@link #settleAttempt}, with the engine's {@code answer}. */
  public CompletableFuture<Outcome> deliverOutcome(
      AttemptInfo attempt, CompletableFuture<Outcome> answer) {
    return answer.thenCompose(outcome -> sendOutcome(admin, attempt, outcome));
  }

  /** Sends what {@code outcome} requires. It succeeds if the attempt was already decided. */
  public static CompletableFuture<Outcome> sendOutcome(
      StreamAdmin admin, AttemptInfo attempt, Outcome outcome) {
    return sendCommands(admin, attempt, outcome)
        .handle(
            (result, error) -> {
              if (error != null) {
                checkDeliveryFailure(attempt.id(), outcome, unwrapFailure(error));
              }
              return outcome;
            });
  }

  /**
   * Settles {@code attempts} in list order, and returns whether the engine had decided them all.
   *
   * @param onProgress gets the duration in nanoseconds of each step that decided an attempt or took
   *     under {@link #SLOW_QUERY_THRESHOLD}
   */
  CompletableFuture<Boolean> settleAttempts(List<AttemptInfo> attempts, LongConsumer onProgress) {
    CompletableFuture<Boolean> result = CompletableFuture.completedFuture(true);
    for (AttemptInfo attempt : attempts) {
      result =
          result.thenCompose(
              allDecided -> {
                long startNanos = loop.nanoTime();
                return deliverOutcome(attempt, queryOutcomeWithTimeout(attempt))
                    .thenApply(
                        outcome -> {
                          long elapsedNanos = loop.nanoTime() - startNanos;
                          if (isDecided(outcome) || elapsedNanos < SLOW_QUERY_THRESHOLD.toNanos()) {
                            onProgress.accept(elapsedNanos);
                          }
                          return allDecided && isDecided(outcome);
                        });
              });
    }
    return result;
  }

  /** A writer's timeout includes the wait for a thread, and holds with any executor. */
  private CompletableFuture<Outcome> queryOutcomeWithTimeout(AttemptInfo attempt) {
    CompletableFuture<Outcome> call = startCall(() -> source.getOutcome(attempt));
    Duration timeout = SourceCallLimiter.CALL_TIMEOUT;
    Cancellable timer =
        loop.schedule(
            timeout.toNanos(),
            () -> call.completeExceptionally(SourceCallLimiter.createTimeoutFailure(timeout)));
    return call.whenCompleteAsync((answer, error) -> timer.cancel(), loop);
  }

  public static boolean isDecided(Outcome outcome) {
    return outcome == Outcome.COMPLETED || outcome == Outcome.FAILED || outcome == Outcome.LOST;
  }

  /**
   * Closes this incarnation of {@code stream} if its workflow has ended; returns whether it did.
   */
  public CompletableFuture<Boolean> closeIfWorkflowEnded(StreamInfo stream) {
    // The cluster passes a close on to a continuation.
    if (stream.closed() && !stream.hasContinuation()) {
      return CompletableFuture.completedFuture(false);
    }
    return querySource(() -> source.getEndReason(stream.name(), stream.reference()))
        .thenCompose(
            reason ->
                reason.isEmpty()
                    ? CompletableFuture.completedFuture(false)
                    : admin
                        .closeStream(stream.name(), stream.incarnation(), reason.get())
                        .thenApply(StreamInfo::closed));
  }

  private static CompletableFuture<?> sendCommands(
      StreamAdmin admin, AttemptInfo info, Outcome outcome) {
    AttemptId attempt = info.id();
    return switch (outcome) {
      case COMPLETED -> admin.commitAttempt(attempt);
      // A listed attempt's open has arrived, so the abort needs no start time to fence it.
      case FAILED -> admin.abortAttempt(attempt, 0);
      case LOST -> withdrawLostAttempt(admin, info);
      case RUNNING, UNKNOWN -> CompletableFuture.completedFuture(outcome);
    };
  }

  /** The close comes first, so that the withdrawal cannot release another end marker. */
  private static CompletableFuture<?> withdrawLostAttempt(StreamAdmin admin, AttemptInfo attempt) {
    AttemptId id = attempt.id();
    if (!attempt.prepared()) {
      return admin.abortAttempt(id, 0);
    }
    // The listing may be stale, and an attempt that was decided since has lost nothing.
    return admin
        .describeStream(id.stream())
        .thenCompose(
            stream ->
                admin
                    .sendRequest(
                        new Query.ReadStaged(
                            id.stream(),
                            stream.incarnation(),
                            id.producer(),
                            id.epoch(),
                            attempt.recordCount(),
                            1),
                        Response.StagedRecords.class)
                    .thenCompose(
                        undecided ->
                            admin.closeStream(
                                id.stream(), stream.incarnation(), StreamInfo.REASON_OUTCOME_LOST)))
        .thenCompose(closed -> admin.abortAttempt(id, 0));
  }

  /** Throws unless {@code error} shows that the attempt is no longer undecided. */
  private static void checkDeliveryFailure(AttemptId attempt, Outcome outcome, Throwable error) {
    if (!(error instanceof EpochStreamException refusal) || refusal.getCode().isRetryable()) {
      throw new CompletionException(error);
    }
    switch (refusal.getCode()) {
      case OUTCOME_CONFLICT, NOT_PREPARED ->
          LOG.error(
              "The cluster refused outcome {} of {}: {}", outcome, attempt, refusal.getMessage());
      case UNAUTHENTICATED, FORBIDDEN, INVALID_REQUEST -> throw refusal;
      default -> LOG.debug("{} is already decided: {}", attempt, refusal.getMessage());
    }
  }

  /** Runs {@code query} on the source's executor, and returns to the loop even if it fails. */
  public <T> CompletableFuture<T> querySource(Supplier<T> query) {
    return startCall(query).whenCompleteAsync((answer, error) -> {}, loop);
  }

  /** The executor skips {@code query} if the returned future has already been completed. */
  private <T> CompletableFuture<T> startCall(Supplier<T> query) {
    return CompletableFuture.completedFuture(query)
        .thenApplyAsync(
            call -> requireNonNull(limiter.callSource(call), "OutcomeSource result"),
            sourceExecutor);
  }
}
