package io.epochstream.temporal;

import com.google.protobuf.ByteString;
import io.epochstream.protocol.AttemptId;
import io.grpc.Status;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Tracks this worker's activity attempts from their {@code prepare} until they are reported.
 * Thread-safe.
 *
 * <p>No timeout removes an attempt, because Temporal can accept its token at any later time. A
 * completion without its stamp would lose the attempt's records.
 */
final class PreparedActivities {
  private static final Duration RECHECK_INTERVAL = Duration.ofHours(1);

  /**
   * Temporal answers OK to a result above its size limit, but records a failure. The limit is
   * configurable, and 2 MiB by default, so the history decides for any result above this size.
   */
  private static final int MAX_TRUSTED_RESULT_BYTES = 64 << 10;

  /** After any other error, the request may still be on its way to Temporal. */
  private static final Set<Status.Code> REFUSAL_CODES =
      Set.of(Status.Code.NOT_FOUND, Status.Code.INVALID_ARGUMENT, Status.Code.RESOURCE_EXHAUSTED);

  private final WorkflowStreams streams;
  private final Map<ByteString, Activity> activitiesByToken = new ConcurrentHashMap<>();

  private record Activity(
      RunReference run,
      AttemptId attempt,
      AtomicInteger unansweredCallCount,
      CompletableFuture<Void> removed) {}

  PreparedActivities(WorkflowStreams streams) {
    this.streams = streams;
  }

  /** {@code timeout} is the attempt's start-to-close timeout. */
  void addActivity(ByteString taskToken, RunReference run, AttemptId attempt, Duration timeout) {
    Activity activity = new Activity(run, attempt, new AtomicInteger(), new CompletableFuture<>());
    activitiesByToken.put(taskToken, activity);
    var unused = activity.removed().thenRun(() -> activitiesByToken.remove(taskToken, activity));
    scheduleRemovalCheck(activity, timeout);
  }

  /** Removes an attempt whose completion the SDK has given up, once its activity has closed. */
  private void scheduleRemovalCheck(Activity activity, Duration delay) {
    var unused =
        activity
            .removed()
            .copy()
            .orTimeout(delay.toMillis(), TimeUnit.MILLISECONDS)
            .exceptionally(
                timeout -> {
                  streams.runIfTaskClosed(
                      activity.run(), activity.attempt(), () -> activity.removed().complete(null));
                  scheduleRemovalCheck(activity, RECHECK_INTERVAL);
                  return null;
                });
  }

  RespondActivityTaskCompletedRequest stampCompletion(
      RespondActivityTaskCompletedRequest completion) {
    Activity activity = activitiesByToken.get(completion.getTaskToken());
    if (activity == null) {
      return completion;
    }
    activity.unansweredCallCount().incrementAndGet();
    return completion.toBuilder()
        .setIdentity(CompletionStamp.stampIdentity(completion.getIdentity(), activity.attempt()))
        .build();
  }

  void onCompletionAccepted(RespondActivityTaskCompletedRequest completion) {
    Activity activity = activitiesByToken.get(completion.getTaskToken());
    if (activity == null) {
      return;
    }
    activity.removed().complete(null);
    if (completion.getResult().getSerializedSize() <= MAX_TRUSTED_RESULT_BYTES) {
      streams.commitAttempt(activity.attempt());
    } else {
      streams.settleActivity(activity.run(), activity.attempt());
    }
  }

  void onCompletionFailed(ByteString taskToken, Status.Code code) {
    Activity activity = activitiesByToken.get(taskToken);
    if (activity != null && REFUSAL_CODES.contains(code)) {
      activity.unansweredCallCount().decrementAndGet();
    }
    // The SDK never resends a completion that was answered with NOT_FOUND.
    if (code == Status.Code.NOT_FOUND) {
      onReportingEnded(taskToken);
    }
  }

  /** Call it once the SDK sends no more completions for {@code taskToken}. */
  void onReportingEnded(ByteString taskToken) {
    Activity activity = activitiesByToken.get(taskToken);
    if (activity != null && activity.unansweredCallCount().get() == 0) {
      activity.removed().complete(null);
      streams.settleActivity(activity.run(), activity.attempt());
    }
  }
}
