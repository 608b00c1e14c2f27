package io.epochstream.temporal;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.testkit.cluster.TemporalDevServer;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One history has more pages than a resolver's call can read before its timeout. */
@EnabledIf(
    value = TemporalDevServer.TEST_CONDITION,
    disabledReason = TemporalDevServer.MISSING_PROGRAM)
class InterruptedHistoryReadTest extends OwnershipTestBase {
  private static final int REQUESTS_PER_CALL = 2;
  private static final int MAX_CALL_COUNT = 30;

  @BeforeEach
  void createLongHistory() {
    startWorker(TestWorker.IDLE_RESOLVER);
    startExecution();
    runChildWithoutOutput();
    worker.addScript("empty", () -> {});
    for (int index = 0; index < 100; index++) {
      worker.getClient().newUntypedWorkflowStub(workflowId).signal("runInSignal", "empty");
      if (index % 3 == 0) {
        // Temporal stores the signals that arrive during a task in one batch, and pages by batch.
        poll().until(() -> !createReader().describeRun(getRun()).hasPendingWorkflowTask());
      }
    }
  }

  @Test
  void searchForTheResetPointResumes() {
    resetCurrentRun(/* usesLastTask= */ true);

    HistoryReader.RunInfo info = retryAfterTimeouts(history -> history.getRunInfo(getRun()));

    assertThat(info).isEqualTo(createReader().getRunInfo(getRun()));
    assertThat(info.inheritedChildRunIds()).hasSize(1);
    endRun("terminated");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void searchForOutputResumesWithinARun(boolean hasOutput) {
    if (hasOutput) {
      writeRecord(WriterKind.WORKFLOW, "last");
    }
    endRun("terminated");

    var end =
        retryAfterTimeouts(
            history -> history.findEndWithoutOutput(getRun(), /* skipsExpiredRuns= */ true));

    assertThat(end.isEmpty()).isEqualTo(hasOutput);
  }

  private RunReference getRun() {
    return new RunReference("default", currentRun);
  }

  private HistoryReader createReader() {
    return new HistoryReader(worker.getClient()::getWorkflowServiceStubs);
  }

  private <T> T retryAfterTimeouts(Function<HistoryReader, T> query) {
    AtomicInteger requestCount = new AtomicInteger();
    var history =
        new HistoryReader(
            () -> {
              if (requestCount.incrementAndGet() > REQUESTS_PER_CALL) {
                throw new CancellationException("injected timeout");
              }
              return worker.getClient().getWorkflowServiceStubs();
            });
    for (int callCount = 0; callCount < MAX_CALL_COUNT; callCount++) {
      try {
        T result = query.apply(history);
        assertThat(callCount).isPositive();
        return result;
      } catch (CancellationException e) {
        requestCount.set(0);
      }
    }
    throw new AssertionError("query did not return within " + MAX_CALL_COUNT + " calls");
  }
}
