package io.epochstream.temporal;

import static io.epochstream.temporal.OwnershipTestBase.poll;
import static io.epochstream.temporal.TestWorker.runActivity;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.util.concurrent.Uninterruptibles;
import io.epochstream.client.EpochStreamClient;
import io.epochstream.resolver.temporal.format.HeaderValues;
import io.epochstream.resolver.temporal.format.RunScope;
import io.epochstream.resolver.temporal.format.TaskPosition;
import io.epochstream.server.node.EmbeddedCluster;
import io.epochstream.testkit.cluster.TemporalDevServer;
import io.temporal.activity.ActivityCancellationType;
import io.temporal.activity.ActivityOptions;
import io.temporal.client.WorkflowStub;
import io.temporal.workflow.Async;
import io.temporal.workflow.CancellationScope;
import io.temporal.workflow.Promise;
import io.temporal.workflow.Workflow;
import io.temporal.workflow.WorkflowLocal;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;

/** The SDK never reports the end of an activity that was canceled with the type ABANDON. */
@EnabledIf(
    value = TemporalDevServer.TEST_CONDITION,
    disabledReason = TemporalDevServer.MISSING_PROGRAM)
class AbandonedActivitiesTest extends TemporalTestBase {
  private static final int MAX_CONCURRENT_TASKS = 2100;

  /** Each cancellation uses one of the SDK's 600 workflow threads. */
  private static final int BATCH_SIZE = 300;

  private EmbeddedCluster cluster;
  private final WorkflowLocal<Boolean> signaled = WorkflowLocal.withCachedInitial(() -> false);

  @BeforeEach
  void connectToClusterWithLowerLimit(@TempDir Path directory) throws IOException {
    cluster = EmbeddedCluster.start(directory, 1, "--max-concurrent-tasks=" + MAX_CONCURRENT_TASKS);
    String url = cluster.getUrls().get(0).toString();
    client.close();
    client = EpochStreamClient.builder().url(url).build();
    replaceWorker(EpochStreamPlugin.builder(url).resolverOptions(TestWorker.IDLE_RESOLVER));
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  @Timeout(300)
  void runWritesAfterMoreAbandonedActivitiesThanTheLimitOnConcurrentTasks() throws Exception {
    CountDownLatch abandoned = new CountDownLatch(1);
    CountDownLatch written = new CountDownLatch(1);
    CountDownLatch resumed = new CountDownLatch(1);
    worker.addScript("signal", () -> signaled.set(true));
    worker.addScript("activity", () -> EpochStream.write("activity"));
    worker.addScript(
        "pending",
        () -> {
          assertThat(Uninterruptibles.awaitUninterruptibly(resumed, Duration.ofMinutes(4)))
              .isTrue();
          EpochStream.write("pending");
        });
    WorkflowStub workflow =
        startWorkflow(
            () -> {
              abandonActivities(1, ActivityOptions.newBuilder());
              for (int count = 0; count < MAX_CONCURRENT_TASKS; count += BATCH_SIZE) {
                abandonActivities(
                    BATCH_SIZE,
                    ActivityOptions.newBuilder()
                        .setTaskQueue("without workers")
                        .setScheduleToStartTimeout(Duration.ofMillis(1)));
                Workflow.sleep(1);
              }
              abandoned.countDown();
              EpochStream.write("workflow");
              runActivity("activity");
              written.countDown();
              Workflow.await(signaled::get);
            });

    abandoned.await();
    assertThat(written.await(60, TimeUnit.SECONDS)).as("both writing tasks complete").isTrue();
    resumed.countDown();
    waitForCommit("pending");
    workflow.signal("runInSignal", "signal");
    assertThat(readStream()).containsExactly("workflow", "activity", "pending", "end:completed");
  }

  @Test
  @Timeout(300)
  void headerDoesNotGrowWithAbandonedActivities() {
    CountDownLatch resumed = new CountDownLatch(1);
    worker.addScript("signal", () -> signaled.set(true));
    worker.addScript("no output", () -> {});
    worker.addScript("activity", () -> EpochStream.write("activity"));
    worker.addScript(
        "pending",
        () -> {
          assertThat(Uninterruptibles.awaitUninterruptibly(resumed, Duration.ofMinutes(4)))
              .isTrue();
          EpochStream.write("pending");
        });
    WorkflowStub workflow =
        startWorkflow(
            () -> {
              abandonActivities(1, ActivityOptions.newBuilder());
              for (int count = 0; count < RunScope.MAX_UNDETACHED_ACTIVITIES + 40; count++) {
                runActivity("no output");
                abandonActivities(1, ActivityOptions.newBuilder().setTaskQueue("without workers"));
              }
              abandonActivities(1, ActivityOptions.newBuilder());
              runActivity("activity");
              Workflow.await(signaled::get);
            });

    waitForCommit("activity");
    resumed.countDown();
    // The second abandoned activity that writes is detached.
    poll().until(() -> client.getAdmin().describeStream(workflowId).join().nextOffset() == 3);
    workflow.signal("runInSignal", "signal");

    assertThat(readStream()).containsExactly("activity", "pending", "pending", "end:completed");
    IntStream concurrentCounts =
        worker
            .getClient()
            .streamHistory(workflowId)
            .map(event -> event.getActivityTaskScheduledEventAttributes().getHeader())
            .flatMap(header -> TaskPosition.fromHeader(header.getFieldsMap()).stream())
            .mapToInt(position -> position.listConcurrentTasks().size());
    assertThat(concurrentCounts.max()).hasValue(RunScope.MAX_UNDETACHED_ACTIVITIES);
  }

  /** Temporal terminates a workflow whose task completion exceeds 4 MiB. */
  @Test
  void headersOfAFanOutBesideNonConsecutivePendingActivitiesFitInOneTask() {
    worker.addScript("activity", () -> EpochStream.write("activity"));
    WorkflowStub workflow =
        startWorkflow(
            options -> options.setWorkflowTaskTimeout(Duration.ofMinutes(1)),
            () -> {
              var options =
                  ActivityOptions.newBuilder()
                      .setTaskQueue("without workers")
                      .setStartToCloseTimeout(Duration.ofMinutes(1));
              var stub = Workflow.newUntypedActivityStub(options.build());
              List<Promise<Void>> results = new ArrayList<>();
              Runnable scheduleActivity =
                  () -> results.add(stub.executeAsync("Pending", Void.class));
              for (int count = 0; count < 1000; count++) {
                scheduleActivity.run();
                // A canceled activity leaves a gap in the numbers.
                var scope = Workflow.newCancellationScope(scheduleActivity);
                scope.run();
                scope.cancel();
                results.get(results.size() - 1).exceptionally(failure -> null).get();
              }
              Workflow.sleep(1);
              for (int count = 0; count < 990; count++) {
                scheduleActivity.run();
              }
              runActivity("activity");
            });

    workflow.getResult(Void.class);
    assertThat(readStream()).containsExactly("activity", "end:completed");
  }

  /** The TypeScript tests have the same header. */
  @Test
  void packedHeaderKeepsAllRanges() {
    ImmutableRangeSet.Builder<Long> pending = ImmutableRangeSet.builder();
    for (long number = 1; number < 256; number += 2) {
      pending.add(Range.closedOpen(number, number + 1));
    }
    var position =
        new TaskPosition(
            TaskPosition.getActivityTask(1026),
            pending.add(Range.closedOpen(1000L, 1026L)).build());

    var payload = position.toPayload();

    assertThat(HeaderValues.decodeValue(payload)).hasValue("5:1026:" + "bb".repeat(128) + "BCqBa:");
    assertThat(TaskPosition.fromHeader(Map.of(TaskPosition.HEADER_NAME, payload)))
        .hasValue(position);
  }

  private static void abandonActivities(int activityCount, ActivityOptions.Builder options) {
    var activity =
        Workflow.newActivityStub(
            TestWorker.ScriptedActivity.class,
            options
                .setStartToCloseTimeout(Duration.ofMinutes(5))
                .setCancellationType(ActivityCancellationType.ABANDON)
                .build());
    List<Promise<Void>> results = new ArrayList<>();
    CancellationScope scope =
        Workflow.newCancellationScope(
            () -> {
              for (int index = 0; index < activityCount; index++) {
                results.add(Async.procedure(activity::runScript, "pending"));
              }
            });
    scope.run();
    scope.cancel();
    results.forEach(Promise::getFailure);
  }
}
