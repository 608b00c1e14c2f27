package io.epochstream.temporal;

import io.epochstream.protocol.AttemptId;
import io.temporal.api.history.v1.HistoryEvent;

/**
 * The proof of which execution completed: its writer id, appended to the completion's identity.
 * Temporal copies the identity into the Completed event in the same transaction.
 */
final class CompletionStamp {
  private static final String SEPARATOR = " epochstream1:";

  private CompletionStamp() {}

  static String stampIdentity(String identity, AttemptId attempt) {
    return identity + SEPARATOR + attempt.writer();
  }

  static boolean isCompletionOf(HistoryEvent event, AttemptId attempt) {
    String identity =
        event.hasActivityTaskCompletedEventAttributes()
            ? event.getActivityTaskCompletedEventAttributes().getIdentity()
            : event.getWorkflowTaskCompletedEventAttributes().getIdentity();
    return identity.endsWith(SEPARATOR + attempt.writer());
  }
}
