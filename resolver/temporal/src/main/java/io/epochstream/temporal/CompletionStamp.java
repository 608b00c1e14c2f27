package io.epochstream.temporal;

import com.google.protobuf.ByteString;
import io.epochstream.protocol.AttemptId;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.Optional;

/**
 * The proof of which execution completed: its writer id, appended to the completion's identity.
 * Temporal copies the identity into the Completed event in the same transaction. A TypeScript
 * worker puts the writer id in the metadata of the result instead. See docs/temporal-formats.md.
 */
final class CompletionStamp {
  /** In a child's writer id, precedes the run id of the stream's owner, or {@link #SELF_OWNER}. */
  static final String OWNER_SEPARATOR = "@";

  static final String SELF_OWNER = "self";

  private static final String SEPARATOR = " epochstream1:";
  private static final String RESULT_STAMP_SUFFIX = SEPARATOR + "result";
  private static final String METADATA_KEY = "epochstream-writer";
  private static final String NO_WRITER = "none";

  private CompletionStamp() {}

  static String stampIdentity(String identity, AttemptId attempt) {
    return identity + SEPARATOR + attempt.writer();
  }

  static boolean isCompletionOf(HistoryEvent event, AttemptId attempt) {
    String identity = getIdentity(event);
    return identity.endsWith(RESULT_STAMP_SUFFIX)
        ? findResultStamp(event).filter(attempt.writer()::equals).isPresent()
        : identity.endsWith(SEPARATOR + attempt.writer());
  }

  /** Returns whether {@code event} may be the completion of an attempt that wrote. */
  static boolean hasWriter(HistoryEvent event) {
    // The workflow tasks of a TypeScript worker also have its identity, and cannot write.
    return getIdentity(event).endsWith(RESULT_STAMP_SUFFIX)
        ? event.hasActivityTaskCompletedEventAttributes()
            && findResultStamp(event).filter(NO_WRITER::equals).isEmpty()
        : getIdentity(event).contains(SEPARATOR);
  }

  /** Returns the writer id of the attempt that {@code event} completed, if that attempt wrote. */
  static Optional<String> findWriter(HistoryEvent event) {
    if (!hasWriter(event)) {
      return Optional.empty();
    }
    String identity = getIdentity(event);
    return identity.endsWith(RESULT_STAMP_SUFFIX)
        ? findResultStamp(event)
        : Optional.of(identity.substring(identity.lastIndexOf(SEPARATOR) + SEPARATOR.length()));
  }

  /** The writer ids of releases up to 0.2.0 name no owner. */
  static Optional<String> findOwnerId(String writer) {
    int separatorIndex = writer.indexOf(OWNER_SEPARATOR);
    return separatorIndex < 0
        ? Optional.empty()
        : Optional.of(writer.substring(separatorIndex + 1));
  }

  private static String getIdentity(HistoryEvent event) {
    return event.hasActivityTaskCompletedEventAttributes()
        ? event.getActivityTaskCompletedEventAttributes().getIdentity()
        : event.getWorkflowTaskCompletedEventAttributes().getIdentity();
  }

  /** Returns whether the stamp was removed from the result, so that any writer may have sent it. */
  static boolean isStampMissing(HistoryEvent event) {
    return event
            .getActivityTaskCompletedEventAttributes()
            .getIdentity()
            .endsWith(RESULT_STAMP_SUFFIX)
        && findResultStamp(event).isEmpty();
  }

  private static Optional<String> findResultStamp(HistoryEvent event) {
    return event.getActivityTaskCompletedEventAttributes().getResult().getPayloadsList().stream()
        .findFirst()
        .map(payload -> payload.getMetadataMap().get(METADATA_KEY))
        .map(ByteString::toStringUtf8);
  }
}
