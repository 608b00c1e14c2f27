package io.epochstream.temporal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.FieldMask;
import com.google.protobuf.util.Durations;
import io.epochstream.client.EpochStreamClient;
import io.epochstream.client.FencedException;
import io.epochstream.client.tail.TailPosition;
import io.epochstream.client.tail.TailView;
import io.epochstream.server.node.EmbeddedCluster;
import io.epochstream.testkit.cluster.TemporalDevServer;
import io.temporal.activity.Activity;
import io.temporal.activity.ActivityInfo;
import io.temporal.api.activity.v1.ActivityOptions;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.workflowservice.v1.UpdateActivityOptionsRequest;
import io.temporal.client.WorkflowOptions;
import io.temporal.client.WorkflowStub;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cases in which an attempt has a lower limit than Temporal has. */
@EnabledIf(
    value = TemporalDevServer.TEST_CONDITION,
    disabledReason = TemporalDevServer.MISSING_PROGRAM)
class AttemptLimitsTest extends TemporalTestBase {
  private static final Duration ORIGINAL_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  private final CountDownLatch testEnded = new CountDownLatch(1);

  @AfterEach
  void releaseBlockedThreads() {
    testEnded.countDown();
  }

  @Test
  @ResourceLock(RESOLVER_LOCK)
  void attemptOutlastsItsOriginalTimeoutAfterAnExtension() {
    enableResolver();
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
  @ResourceLock(RESOLVER_LOCK)
  void attemptThatKeepsWritingIsFencedAfterItsTimeout(boolean isExtended) {
    enableResolver();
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
  void attemptThatTimesOutDuringAnOutageIsWithdrawnAfterwards(@TempDir Path directory)
      throws Exception {
    try (var cluster = EmbeddedCluster.start(directory, 1);
        var reader = EpochStreamClient.builder().url(cluster.getUrls().get(0)).build()) {
      var clientBuilder =
          EpochStreamClient.builder().url(cluster.getUrls().get(0)).requestTimeout(REQUEST_TIMEOUT);
      replaceWorker(
          EpochStreamPlugin.builder(clientBuilder).resolverOptions(TestWorker.FAST_RESOLVER));
      cluster.waitUntilReady();

      var refusal =
          startActivityThatKeepsWriting(
              () -> {
                try (var events =
                    reader.openReader(workflowId, TailView.PROVISIONAL, TailPosition.START)) {
                  readUntil(events, "first");
                }
                cluster.stopNode(0);
                Uninterruptibles.sleepUninterruptibly(
                    ORIGINAL_TIMEOUT.plus(REQUEST_TIMEOUT).plusSeconds(2));
                try {
                  cluster.startNode(0);
                } catch (IOException e) {
                  throw new UncheckedIOException(e);
                }
              });

      assertThat(refusal).succeedsWithin(Duration.ofMinutes(1)).isInstanceOf(FencedException.class);
      OwnershipTestBase.poll()
          .until(
              () ->
                  reader.readRecords(workflowId, TailPosition.START, 1).stream()
                          .undecidedAttemptCount()
                      == 0);
    }
  }

  @Test
  @ResourceLock(RESOLVER_LOCK)
  void timedOutAttemptIsFencedWhileItsRetryWritesNothing() {
    enableResolver();

    var refusal = startActivityThatKeepsWriting(() -> {});

    assertThat(refusal).succeedsWithin(Duration.ofMinutes(1)).isInstanceOf(FencedException.class);
  }

  /**
   * Returns the exception of a write. No attempt returns before the test ends, so only the timeout
   * can abort.
   */
  private CompletableFuture<Throwable> startActivityThatKeepsWriting(Runnable afterFirstWrite) {
    CompletableFuture<Throwable> refusal = new CompletableFuture<>();
    worker.addScript(
        "activity",
        () -> {
          if (TestWorker.getActivityAttempt() == 1) {
            refusal.complete(
                catchThrowable(
                    () -> {
                      EpochStream.write("first");
                      afterFirstWrite.run();
                      while (testEnded.getCount() > 0) {
                        EpochStream.write("later");
                        Thread.sleep(50);
                      }
                    }));
          }
          Uninterruptibles.awaitUninterruptibly(testEnded);
        });
    startWorkflow(() -> TestWorker.runActivity("activity", ORIGINAL_TIMEOUT));
    return refusal;
  }

  @Test
  void workflowIdOf5000BytesHasAStream(@TempDir Path directory) throws Exception {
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

      longIdWorker.addScript("main", () -> EpochStream.write("record"));
      longIdWorker.start();

      assertThat(readStream(longIdWorker.getStreamName(execution)))
          .containsExactly("record", "end:completed");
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
