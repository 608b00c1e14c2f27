package io.epochstream.temporal;

import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import java.util.Map;

/**
 * Finds the prepared attempt of an activity's completion call by its task token. Thread-safe.
 *
 * <p>No timeout removes an attempt, because Temporal can accept its token at any later time, and a
 * completion without its stamp would lose the records.
 */
final class PreparedActivities {
  /** Bounds the attempts whose completion the SDK gave up. Far exceeds a worker's slots. */
  private static final int MAX_ATTEMPT_COUNT = 100_000;

  /**
   * Temporal answers OK to a result above its size limit, but records a failure. The limit is
   * configurable, and 2 MiB by default, so the history decides for any result above this size.
   */
  private static final int MAX_TRUSTED_RESULT_BYTES = 64 << 10;

  private record Entry(PreparedAttempt attempt, Runnable historyCheck) {}

  private final Map<ByteString, Entry> entriesByToken =
      CacheBuilder.newBuilder().maximumSize(MAX_ATTEMPT_COUNT).<ByteString, Entry>build().asMap();

  /** {@code historyCheck} starts to decide the attempt if the reply to its completion cannot. */
  void addAttempt(ByteString taskToken, PreparedAttempt attempt, Runnable historyCheck) {
    entriesByToken.put(taskToken, new Entry(attempt, historyCheck));
  }

  RespondActivityTaskCompletedRequest stampCompletion(
      RespondActivityTaskCompletedRequest completion) {
    Entry entry = entriesByToken.get(completion.getTaskToken());
    return entry == null
        ? completion
        : completion.toBuilder()
            .setIdentity(entry.attempt().stampIdentity(completion.getIdentity()))
            .build();
  }

  void onCompletionAccepted(RespondActivityTaskCompletedRequest completion) {
    Entry entry = entriesByToken.remove(completion.getTaskToken());
    if (entry == null) {
      return;
    }
    if (completion.getResult().getSerializedSize() <= MAX_TRUSTED_RESULT_BYTES) {
      entry.attempt().commit();
    } else {
      entry.historyCheck().run();
    }
  }

  void onCompletionFailed(ByteString taskToken, Status.Code code) {
    Entry entry =
        code == Status.Code.NOT_FOUND
            ? entriesByToken.remove(taskToken)
            : entriesByToken.get(taskToken);
    if (entry != null) {
      entry.attempt().resolveFailedCall(code);
    }
  }

  /** The SDK fails a prepared attempt whose result is unserializable or too large. */
  void onFailureReported(ByteString taskToken) {
    Entry entry = entriesByToken.get(taskToken);
    if (entry != null && !entry.attempt().hasUnansweredCall()) {
      entriesByToken.remove(taskToken);
      entry.attempt().requestResolution(/* hasEndedReporting= */ true);
    }
  }
}
