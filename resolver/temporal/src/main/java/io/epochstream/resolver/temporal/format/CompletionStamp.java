package io.epochstream.resolver.temporal.format;

import com.google.protobuf.ByteString;
import io.epochstream.protocol.AttemptId;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.Optional;

/**
 * The proof of which execution completed: its writer id, appended to the completion's identity.
 * Temporal copies the identity into the Completed event in the same transaction. TypeScript workers
 * up to release 0.3.0 put the writer id in the metadata of the result instead.
 */
public final class CompletionStamp {
  private static final String SEPARATOR = " epochstream1:";
  private static final String RESULT_STAMP_SUFFIX = SEPARATOR + "result";
  private static final String METADATA_KEY = "epochstream-writer";

  private CompletionStamp() {}

  public static String stampIdentity(String identity, AttemptId attempt) {
    return identity + SEPARATOR + attempt.writer();
  }

  /** Returns the writer id of the attempt that {@code event} completed, if it has a stamp. */
  public static Optional<String> findWriter(HistoryEvent event) {
    String identity = getIdentity(event);
    if (identity.endsWith(RESULT_STAMP_SUFFIX)) {
      return event.getActivityTaskCompletedEventAttributes().getResult().getPayloadsList().stream()
          .findFirst()
          .map(payload -> payload.getMetadataMap().get(METADATA_KEY))
          .map(ByteString::toStringUtf8);
    }
    int index = identity.lastIndexOf(SEPARATOR);
    return index < 0
        ? Optional.empty()
        : Optional.of(identity.substring(index + SEPARATOR.length()));
  }

  /** Returns whether the stamp was removed from the result, so that any writer may have sent it. */
  public static boolean isStampMissing(HistoryEvent event) {
    return event.hasActivityTaskCompletedEventAttributes()
        && getIdentity(event).endsWith(RESULT_STAMP_SUFFIX)
        && findWriter(event).isEmpty();
  }

  private static String getIdentity(HistoryEvent event) {
    return event.hasActivityTaskCompletedEventAttributes()
        ? event.getActivityTaskCompletedEventAttributes().getIdentity()
        : event.getWorkflowTaskCompletedEventAttributes().getIdentity();
  }
}
