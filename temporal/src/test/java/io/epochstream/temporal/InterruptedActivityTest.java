package io.epochstream.temporal;

import static io.epochstream.temporal.TestWorker.getActivityAttempt;
import static io.epochstream.temporal.TestWorker.runActivity;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Defaults;
import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import io.epochstream.testkit.cluster.TemporalDevServer;
import io.temporal.activity.Activity;
import io.temporal.activity.ActivityExecutionContext;
import io.temporal.activity.ActivityInfo;
import io.temporal.api.enums.v1.TimeoutType;
import io.temporal.client.ActivityCanceledException;
import io.temporal.client.ActivityCompletionException;
import io.temporal.failure.ApplicationFailure;
import io.temporal.failure.TimeoutFailure;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An activity that stops early and is retried still has its whole output. */
@EnabledIf(
    value = TemporalDevServer.TEST_CONDITION,
    disabledReason = TemporalDevServer.MISSING_PROGRAM)
class InterruptedActivityTest extends TemporalTestBase {
  @Test
  void retryResumesFromTheDetailsBeforeTheFirstWrite() {
    worker.addScript(
        "report",
        () -> {
          ActivityExecutionContext context = Activity.getExecutionContext();
          for (int index = context.getHeartbeatDetails(Integer.class).orElse(0);
              index < 5;
              index++) {
            if (index == 4 && getActivityAttempt() == 1) {
              throw ApplicationFailure.newFailure("injected failure", "Test");
            }
            if (index >= 2) {
              EpochStream.write(index + " in " + getActivityAttempt());
            } else {
              assertThat(getActivityAttempt()).isEqualTo(1);
            }
            context.heartbeat(index + 1);
          }
        });

    startWorkflow(() -> runActivity("report"));

    assertThat(readStream()).containsExactly("2 in 2", "3 in 2", "4 in 2", "end:completed");
  }

  @Test
  void detailsBeforeTheFirstWriteOutlastLaterChangesAndRetries() {
    worker.addScript(
        "job",
        () -> {
          ActivityExecutionContext context = Activity.getExecutionContext();
          Map<String, String> details = new HashMap<>(Map.of("jobId", "first"));
          if (getActivityAttempt() == 1) {
            context.heartbeat(details);
          }
          EpochStream.write(
              context.getLastHeartbeatDetails(Map.class).map(Object::toString).orElse("none"));
          details.put("jobId", "changed");
          context.heartbeat(details);
          if (getActivityAttempt() < 3) {
            throw ApplicationFailure.newFailure("injected failure", "Test");
          }
        });

    startWorkflow(() -> runActivity("job"));

    assertThat(readStream()).containsExactly("{jobId=first}", "end:completed");
  }

  /** A decimal number in a map has no exact copy. */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void retryDoesNotGetChangesToTheDetailsAfterTheirHeartbeat(
      boolean hasExactCopy, boolean repeatsHeartbeat) {
    worker.addScript(
        "report",
        () -> {
          ActivityExecutionContext context = Activity.getExecutionContext();
          Object stored = context.getHeartbeatDetails(Object.class).orElse(null);
          Object storedRow = stored instanceof Map<?, ?> fields ? fields.get("row") : stored;
          AtomicInteger row = new AtomicInteger(storedRow instanceof Integer index ? index : 0);
          Object details = hasExactCopy ? row : Map.of("row", row, "cost", new BigDecimal("1.10"));
          context.heartbeat(details);
          while (row.get() < 2) {
            EpochStream.write("row " + row.getAndIncrement());
          }
          if (repeatsHeartbeat) {
            context.heartbeat(details);
          }
          assertThat(context.getHeartbeatDetails(Object.class)).containsSame(details);
          if (getActivityAttempt() == 1) {
            throw ApplicationFailure.newFailure("injected failure", "Test");
          }
        });

    startWorkflow(() -> runActivity("report"));

    assertThat(readStream()).containsExactly("row 0", "row 1", "end:completed");
  }

  @Test
  void localHeartbeatTimeoutIsNotARequestedCancellation() {
    var timeout = new TimeoutFailure(null, null, TimeoutType.TIMEOUT_TYPE_HEARTBEAT);
    ActivityInfo info =
        Reflection.newProxy(
            ActivityInfo.class,
            (proxy, method, arguments) -> Defaults.defaultValue(method.getReturnType()));
    var exception = new ActivityCanceledException(info, timeout);
    var context =
        new WritingActivityContext(
            Reflection.newProxy(
                ActivityExecutionContext.class,
                (proxy, method, arguments) -> {
                  throw exception;
                }));

    assertThatThrownBy(() -> context.heartbeat(null)).isSameAs(exception);

    assertThatThrownBy(context::checkNotInterrupted).isSameAs(exception);
  }

  @Test
  void checkpointWithANullProgressRestoresNothing() {
    worker.addScript(
        "report",
        () -> {
          if (getActivityAttempt() == 1) {
            // The records of another language's checkpoint, compressed from no bytes.
            var details =
                new HashMap<String, Object>(
                    Map.of("epochstreamCheckpoint", 1, "records", "eAEDAAAAAAE="));
            details.put("progress", null);
            Activity.getExecutionContext().heartbeat(details);
            throw ApplicationFailure.newFailure("injected failure", "Test");
          }
          if (getActivityAttempt() == 2) {
            EpochStream.write(EpochStream.restoreCheckpoint(String.class).orElse("no progress"));
          }
        });

    startWorkflow(() -> runActivity("report"));

    assertThat(readStream()).containsExactly("no progress", "end:completed");
  }

  @Test
  void checkpointKeepsEveryDigitOfItsProgress() {
    BigDecimal saved = new BigDecimal("1799596755.497231809");
    worker.addScript(
        "report",
        () -> {
          BigDecimal restored = EpochStream.restoreCheckpoint(BigDecimal.class).orElse(null);
          if (restored == null) {
            EpochStream.saveCheckpoint(saved);
            throw ApplicationFailure.newFailure("injected failure", "Test");
          }
          EpochStream.write(restored.toString());
        });

    startWorkflow(() -> runActivity("report"));

    assertThat(readStream()).containsExactly(saved.toString(), "end:completed");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void activityThatReturnsAtItsWorkersShutdownIsRetried(boolean hasWritten) {
    CountDownLatch written = new CountDownLatch(1);
    worker.addScript(
        "model",
        () -> {
          if (hasWritten) {
            EpochStream.write("partial");
          }
          written.countDown();
          boolean isStopped = false;
          while (!isStopped) {
            try {
              Activity.getExecutionContext().heartbeat(null);
              Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
            } catch (ActivityCompletionException e) {
              isStopped = true;
            }
          }
        });
    Runnable script = () -> runActivity("model", Duration.ofSeconds(30));
    startWorkflow(script);
    awaitLatch(written);

    worker.startShutdown();
    try (TestWorker next =
        new TestWorker(servers.getTemporalTarget(), createPluginBuilder().build(), workflowId)) {
      next.addScript("main", script);
      next.addScript("model", () -> EpochStream.write("whole"));
      next.start();

      assertThat(readStream()).containsExactly("whole", "end:completed");
    }
  }
}
