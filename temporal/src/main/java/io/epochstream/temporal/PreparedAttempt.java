package io.epochstream.temporal;

import com.google.common.base.Throwables;
import io.epochstream.client.EpochStreamException;
import io.epochstream.client.StreamAdmin;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.resolver.temporal.format.CompletionStamp;
import io.grpc.Status;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An attempt from its {@code prepare} until its outcome. No method waits, because the resolver
 * repeats a lost request. Thread-safe.
 *
 * <p>A failed completion call decides nothing: even NOT_FOUND can answer the resend of a call that
 * succeeded. The resolver then reads the outcome from the history.
 */
final class PreparedAttempt {
  private static final Logger LOG = LoggerFactory.getLogger(PreparedAttempt.class);
  private static final long REPEAT_DELAY_MS = 1000;

  /** After any other error, the request may still be on its way to Temporal. */
  private static final Set<Status.Code> REFUSAL_CODES =
      Set.of(Status.Code.NOT_FOUND, Status.Code.INVALID_ARGUMENT, Status.Code.RESOURCE_EXHAUSTED);

  private final StreamAdmin admin;
  private final AttemptId id;
  private final AtomicInteger unansweredCallCount = new AtomicInteger();

  PreparedAttempt(StreamAdmin admin, AttemptId id) {
    this.admin = admin;
    this.id = id;
  }

  /** Returns the identity for one completion call. */
  String stampIdentity(String identity) {
    unansweredCallCount.incrementAndGet();
    return CompletionStamp.stampIdentity(identity, id);
  }

  boolean isCompletedBy(HistoryEvent event) {
    return CompletionStamp.findWriter(event).filter(id.writer()::equals).isPresent();
  }

  boolean hasUnansweredCall() {
    return unansweredCallCount.get() > 0;
  }

  void commit() {
    logFailure(admin.commitAttempt(id), id);
  }

  void abort() {
    logFailure(admin.abortAttempt(id, 0), id);
  }

  /** Call it if Temporal has accepted the completion, but may have recorded another outcome. */
  void resolveAcceptedCall() {
    sendResolutionRequest(/* isReported= */ true);
  }

  /** Call it for each completion call that fails. The SDK resends none after NOT_FOUND. */
  void resolveFailedCall(Status.Code code) {
    if (REFUSAL_CODES.contains(code)) {
      unansweredCallCount.decrementAndGet();
    }
    requestResolution(/* hasEndedReporting= */ code == Status.Code.NOT_FOUND);
  }

  /** {@code hasEndedReporting} says that the SDK sends no further completion. */
  void requestResolution(boolean hasEndedReporting) {
    sendResolutionRequest(hasEndedReporting && !hasUnansweredCall());
  }

  /**
   * Only the stream's own resolver takes a first request, and it may be dead. All take a repeated
   * one, which has no effect once the attempt is decided.
   */
  private void sendResolutionRequest(boolean isReported) {
    Runnable request = () -> logFailure(admin.requestResolution(id, isReported), id);
    request.run();
    CompletableFuture.delayedExecutor(REPEAT_DELAY_MS, TimeUnit.MILLISECONDS, Runnable::run)
        .execute(request);
  }

  static void logFailure(CompletableFuture<?> delivery, AttemptId attempt) {
    delivery.whenComplete(
        (result, error) -> {
          if (error == null) {
            return;
          }
          if (Throwables.getRootCause(error) instanceof EpochStreamException refusal
              && refusal.getCode() == ErrorCode.OUTCOME_CONFLICT) {
            LOG.error("The outcome of {} in Temporal contradicts the stream", attempt, error);
          } else {
            LOG.debug("The outcome of {} was not delivered", attempt, error);
          }
        });
  }
}
