package io.epochstream.temporal;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.Outcome;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.AttemptInfo;
import io.epochstream.testkit.cluster.TemporalDevServer;
import io.temporal.workflow.Async;
import io.temporal.workflow.Promise;
import io.temporal.workflow.Workflow;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;

/** An activity stays pending while its run adds many events. */
@EnabledIf(
    value = TemporalDevServer.TEST_CONDITION,
    disabledReason = TemporalDevServer.MISSING_PROGRAM)
class LongHistoryTest extends TemporalTestBase {

  @Test
  void repeatedOutcomeQueryReadsOnlyNewEvents() throws Exception {
    CountDownLatch resumed = new CountDownLatch(1);
    worker.addScript("step", () -> {});
    worker.addScript(
        "pending",
        () -> {
          EpochStream.write("pending");
          awaitLatch(resumed);
        });
    var workflow =
        startWorkflow(
            () -> {
              Promise<Void> pending = Async.procedure(() -> TestWorker.runActivity("pending"));
              for (int index = 0; index < 30; index++) {
                TestWorker.runActivity("step");
              }
              EpochStream.write("steps");
              pending.get();
              for (int index = 0; index < 30; index++) {
                TestWorker.runActivity("step");
              }
              EpochStream.write("later steps");
              Workflow.await(() -> false);
            });
    try (var reader = openProvisionalReader()) {
      readUntil(reader, "pending");
    }
    waitForCommit("steps");
    AttemptInfo attempt = findAttemptWithRecords();
    var source = createResolverSource(worker, id -> id);
    assertThat(source.getOutcome(attempt)).isEqualTo(Outcome.RUNNING);
    long requestCount = source.getRequestCount();

    assertThat(source.getOutcome(attempt)).isEqualTo(Outcome.RUNNING);
    resumed.countDown();

    // The client interrupts a query after 30 s, so one that always restarts may never finish.
    assertThat(source.getRequestCount() - requestCount).isLessThanOrEqualTo(2);

    waitForCommit("later steps");
    assertThat(source.getOutcome(attempt)).isEqualTo(Outcome.COMPLETED);
    requestCount = source.getRequestCount();
    var otherId =
        new AttemptId(
            attempt.id().stream(), attempt.id().producer(), attempt.id().epoch(), "other");
    assertThat(source.getOutcome(attempt)).isEqualTo(Outcome.COMPLETED);
    assertThat(source.getOutcome(new AttemptInfo(otherId, true, attempt.reference(), 1, 1, 0)))
        .isEqualTo(Outcome.FAILED);
    assertThat(source.getRequestCount() - requestCount).isLessThanOrEqualTo(2);
    workflow.terminate("the test has finished");
  }

  private AttemptInfo findAttemptWithRecords() {
    return listAttempts(workflowId).stream()
        .filter(attempt -> attempt.recordCount() > 0)
        .findFirst()
        .orElseThrow();
  }
}
