package io.epochstream.temporal;

import io.epochstream.client.Outcome;
import io.epochstream.client.OutcomeSource;
import io.epochstream.protocol.AttemptInfo;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.Optional;
import java.util.function.Function;

/** Answers the questions of the client and the resolver about stored references. */
final class TemporalOutcomeSource implements OutcomeSource {
  private final HistoryReader history;

  TemporalOutcomeSource(HistoryReader history) {
    this.history = history;
  }

  @Override
  public Outcome getOutcome(AttemptInfo attempt) {
    return queryRun(
            attempt.reference(), run -> new OutcomeReader(history).findOutcome(run, attempt))
        .orElse(Outcome.UNKNOWN);
  }

  @Override
  public Optional<String> getEndReason(String stream, String reference) {
    // Temporal starts a retry or a cron run in the transaction that closes its predecessor.
    return queryRun(reference, history::getLatestStatus)
        .flatMap(
            status ->
                switch (status) {
                  case WORKFLOW_EXECUTION_STATUS_COMPLETED -> Optional.of("completed");
                  case WORKFLOW_EXECUTION_STATUS_FAILED -> Optional.of("failed");
                  case WORKFLOW_EXECUTION_STATUS_CANCELED -> Optional.of("canceled");
                  case WORKFLOW_EXECUTION_STATUS_TERMINATED -> Optional.of("terminated");
                  case WORKFLOW_EXECUTION_STATUS_TIMED_OUT -> Optional.of("timed-out");
                  default -> Optional.empty();
                });
  }

  /** Returns empty if {@code reference} does not name a run that Temporal retains. */
  private static <T> Optional<T> queryRun(String reference, Function<RunReference, T> query) {
    try {
      return StoredReference.fromText(reference).map(StoredReference::run).map(query);
    } catch (StatusRuntimeException e) {
      if (e.getStatus().getCode() == Status.Code.NOT_FOUND) {
        return Optional.empty();
      }
      throw e;
    }
  }
}
