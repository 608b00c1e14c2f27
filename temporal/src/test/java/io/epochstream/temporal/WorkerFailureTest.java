package io.epochstream.temporal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.epochstream.protocol.AttemptInfo;
import io.epochstream.temporal.FaultyWorker.Fault;
import io.epochstream.temporal.FaultyWorker.TaskKind;
import io.epochstream.testkit.cluster.TemporalDevServer;
import io.temporal.client.WorkflowStub;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@EnabledIf(
    value = TemporalDevServer.TEST_CONDITION,
    disabledReason = TemporalDevServer.MISSING_PROGRAM)
class WorkerFailureTest extends TemporalTestBase {
  private static final int SIGKILL_EXIT_CODE = 137;

  private Process process;

  @AfterEach
  void killFaultyWorker() {
    process.destroyForcibly();
  }

  @ParameterizedTest
  @EnumSource
  void retryReplacesAWorkerKilledBeforeCompletion(TaskKind kind) throws Exception {
    WorkflowStub workflow = startOnFaultyWorker(kind, Fault.KILL_BEFORE_COMPLETION);
    assertThat(process.waitFor()).isEqualTo(SIGKILL_EXIT_CODE);
    assertThat(hasPreparedAttempt()).isTrue();
    worker.start();
    waitForCommit("healthy");
    workflow.cancel();
    assertThat(readStream()).containsExactly("healthy", "end:canceled");
  }

  @Test
  @ResourceLock(RESOLVER_LOCK)
  void successorCommitsAnActivityWhoseWorkerWasKilledAfterCompletion() throws Exception {
    WorkflowStub workflow = startOnFaultyWorker(TaskKind.ACTIVITY, Fault.KILL_AFTER_COMPLETION);
    assertThat(process.waitFor()).isEqualTo(SIGKILL_EXIT_CODE);
    assertThat(hasPreparedAttempt()).isTrue();
    worker.start();
    workflow.signal("runInSignal", "signal");
    workflow.cancel();
    assertThat(readStream()).containsExactly("faulty", "successor", "end:canceled");
  }

  @Test
  @ResourceLock(RESOLVER_LOCK)
  void resolverCommitsAWorkflowTaskWhoseWorkerWasKilledAfterCompletion() throws Exception {
    enableResolver();
    WorkflowStub workflow = startOnFaultyWorker(TaskKind.WORKFLOW, Fault.KILL_AFTER_COMPLETION);
    assertThat(process.waitFor()).isEqualTo(SIGKILL_EXIT_CODE);
    assertThat(hasPreparedAttempt()).isTrue();
    workflow.cancel();
    worker.start();
    assertThat(readStream()).containsExactly("faulty", "end:canceled");
  }

  @ParameterizedTest
  @EnumSource
  void pausedWorkerAddsNothingWhenItResumes(TaskKind kind) throws Exception {
    WorkflowStub workflow = startOnFaultyWorker(kind, Fault.PAUSE_BEFORE_COMPLETION);
    await().atMost(Duration.ofMinutes(1)).until(this::hasPreparedAttempt);
    worker.start();
    waitForCommit("healthy");
    FaultyWorker.sendSignal("CONT", process.pid());
    assertThat(process.inputReader(UTF_8).lines().anyMatch(FaultyWorker.COMPLETION_REFUSED::equals))
        .isTrue();
    workflow.signal("runInSignal", "signal");
    workflow.cancel();
    assertThat(readStream()).containsExactly("healthy", "successor", "end:canceled");
  }

  private WorkflowStub startOnFaultyWorker(TaskKind kind, Fault fault) throws IOException {
    process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "-cp",
                System.getProperty("java.class.path"),
                FaultyWorker.class.getName(),
                servers.getTemporalTarget(),
                servers.getClusterUrl(),
                workflowId,
                kind.name(),
                fault.name())
            .redirectErrorStream(true)
            .start();
    FaultyWorker.addScripts(worker, kind, "healthy");
    return submitWorkflow(options -> options.setWorkflowTaskTimeout(FaultyWorker.TASK_TIMEOUT));
  }

  private boolean hasPreparedAttempt() {
    return listAttempts(workflowId).stream().anyMatch(AttemptInfo::prepared);
  }
}
