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

  private final Map<ByteString, PreparedAttempt> attemptsByToken =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_ATTEMPT_COUNT)
          .<ByteString, PreparedAttempt>build()
          .asMap();

  void addAttempt(ByteString taskToken, PreparedAttempt attempt) {
    attemptsByToken.put(taskToken, attempt);
  }

  RespondActivityTaskCompletedRequest stampCompletion(
      RespondActivityTaskCompletedRequest completion) {
    PreparedAttempt attempt = attemptsByToken.get(completion.getTaskToken());
    return attempt == null
        ? completion
        : completion.toBuilder()
            .setIdentity(attempt.stampIdentity(completion.getIdentity()))
            .build();
  }

  void onCompletionAccepted(RespondActivityTaskCompletedRequest completion) {
    PreparedAttempt attempt = attemptsByToken.remove(completion.getTaskToken());
    if (attempt == null) {
      return;
    }
    if (completion.getResult().getSerializedSize() <= MAX_TRUSTED_RESULT_BYTES) {
      attempt.commit();
    } else {
      attempt.resolveAcceptedCall();
    }
  }

  void onCompletionFailed(ByteString taskToken, Status.Code code) {
    PreparedAttempt attempt =
        code == Status.Code.NOT_FOUND
            ? attemptsByToken.remove(taskToken)
            : attemptsByToken.get(taskToken);
    if (attempt != null) {
      attempt.resolveFailedCall(code);
    }
  }

  /** The SDK fails a prepared attempt whose result is unserializable or too large. */
  void onFailureReported(ByteString taskToken) {
    PreparedAttempt attempt = attemptsByToken.get(taskToken);
    if (attempt != null && !attempt.hasUnansweredCall()) {
      attemptsByToken.remove(taskToken);
      attempt.requestResolution(/* hasEndedReporting= */ true);
    }
  }
}
