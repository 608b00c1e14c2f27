package io.epochstream.client;

import io.epochstream.protocol.AttemptInfo;
import java.util.Optional;

/**
 * Reports a workflow engine's decisions. An engine adapter implements it.
 *
 * <p>{@link EpochStreamClient} calls it concurrently on a thread pool, where it may block. A call
 * that takes 30 s is interrupted, and counts as an exception. An exception decides nothing, and the
 * call is repeated later.
 */
@FunctionalInterface
public interface OutcomeSource {
  /** Knows no outcome, so every prepared attempt is left to another client or resolver. */
  OutcomeSource NONE = attempt -> Outcome.UNKNOWN;

  /**
   * Reads the outcome of {@code attempt} from the history of its own run. A missing history is
   * {@link Outcome#UNKNOWN}, never {@link Outcome#FAILED}.
   */
  Outcome getOutcome(AttemptInfo attempt);

  /**
   * Returns the end marker's reason if the run chain that owns {@code stream} has ended
   * permanently. A run that continued as new has not ended its chain.
   *
   * @param reference the latest reference of the stream's owning producer, or empty
   */
  default Optional<String> getEndReason(String stream, String reference) {
    return Optional.empty();
  }
}
