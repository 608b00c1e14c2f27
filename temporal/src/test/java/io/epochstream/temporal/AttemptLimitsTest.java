package io.epochstream.temporal;

import static io.epochstream.testsupport.KnownIssues.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.FieldMask;
import com.google.protobuf.util.Durations;
import io.epochstream.client.EpochStreamException;
import io.epochstream.client.FencedException;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.testkit.cluster.TemporalDevServer;
import io.temporal.activity.Activity;
import io.temporal.activity.ActivityInfo;
import io.temporal.api.activity.v1.ActivityOptions;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.workflowservice.v1.UpdateActivityOptionsRequest;
import io.temporal.client.WorkflowOptions;
import io.temporal.client.WorkflowStub;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cases in which an attempt has a lower limit than Temporal has. */
@EnabledIf(
    value = TemporalDevServer.TEST_CONDITION,
    disabledReason = TemporalDevServer.MISSING_PROGRAM)
class AttemptLimitsTest extends TemporalTestBase {
  private static final Duration ORIGINAL_TIMEOUT = Duration.ofSeconds(5);

  @Test
  void attemptOutlastsItsOriginalTimeoutAfterAnExtension() {
    worker.addScript(
        "activity",
        () -> {
          if (TestWorker.getActivityAttempt() > 1) {
            EpochStream.write("retry");
            return;
          }
          extendTimeout(Activity.getExecutionContext().getInfo(), Duration.ofMinutes(2));
          EpochStream.write("before");
          Uninterruptibles.sleepUninterruptibly(ORIGINAL_TIMEOUT.multipliedBy(2));
          EpochStream.write("after");
        });
    startWorkflow(() -> TestWorker.runActivity("activity", ORIGINAL_TIMEOUT));

    var items = readStream();

    assertThat(items).containsExactly("before", "after", "end:completed");
  }

  /** The retry writes nothing and the stream stays open, so only the timeout can fence. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void attemptThatKeepsWritingIsFencedAfterItsTimeout(boolean isExtended) {
    CompletableFuture<Throwable> refusal = new CompletableFuture<>();
    worker.addScript(
        "activity",
        () -> {
          if (TestWorker.getActivityAttempt() > 1) {
            refusal.join();
            return;
          }
          if (isExtended) {
            extendTimeout(
                Activity.getExecutionContext().getInfo(), ORIGINAL_TIMEOUT.plusSeconds(3));
          }
          try {
            while (true) {
              EpochStream.write("record");
              Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
            }
          } catch (RuntimeException e) {
            refusal.complete(e);
          }
        });
    startWorkflow(() -> TestWorker.runActivity("activity", ORIGINAL_TIMEOUT));

    assertThat(refusal).succeedsWithin(Duration.ofMinutes(1)).isInstanceOf(FencedException.class);
    assertThat(readStream()).containsExactly("end:completed");
  }

  @Test
  void workflowIdAboveTheReferenceLimitHasAStream(@TempDir Path directory) throws Exception {
    try (var server =
            TemporalDevServer.start(directory.resolve("temporal.log"), "limit.maxIDLength=8000");
        var longIdWorker =
            new TestWorker(server.getTarget(), createPluginBuilder().build(), workflowId)) {
      var options =
          WorkflowOptions.newBuilder()
              .setWorkflowId(workflowId + "x".repeat(5000))
              .setTaskQueue(workflowId);
      WorkflowStub workflow =
          longIdWorker.getClient().newUntypedWorkflowStub("ScriptedWorkflow", options.build());
      WorkflowExecution execution = workflow.start("main");

      EpochStreamException refusal =
          catchThrowableOfType(
              EpochStreamException.class, () -> longIdWorker.getStreamName(execution));

      assertThat(refusal == null || refusal.getCode() == ErrorCode.LIMIT_EXCEEDED)
          .as("%s", refusal)
          .isTrue();
      expectFailure(
          "A workflow id of about 4,000 bytes or more has no stream",
          () -> assertThat(refusal).isNull());
    }
  }

  private void extendTimeout(ActivityInfo activity, Duration timeout) {
    var request =
        UpdateActivityOptionsRequest.newBuilder()
            .setNamespace("default")
            .setExecution(WorkflowExecution.newBuilder().setWorkflowId(workflowId))
            .setId(activity.getActivityId())
            .setActivityOptions(
                ActivityOptions.newBuilder()
                    .setStartToCloseTimeout(Durations.fromMillis(timeout.toMillis())))
            .setUpdateMask(FieldMask.newBuilder().addPaths("start_to_close_timeout"));
    worker
        .getClient()
        .getWorkflowServiceStubs()
        .blockingStub()
        .updateActivityOptions(request.build());
  }
}
