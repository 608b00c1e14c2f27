package io.epochstream.testkit.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.Outcome;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.AttemptInfo;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.EventLoop;
import io.epochstream.testkit.history.History;
import io.epochstream.testsupport.simulation.Scheduler;
import io.epochstream.testsupport.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Runs the engine in virtual time against a store that accepts every request. */
class WorkflowEngineTest {
  private static final RecordSource RECORDS =
      RecordSource.ofRandomText(Sampler.ofUniform(60, 200), 1);
  private static final StepProfile STEP = StepProfile.ofFixed(4, 100, RECORDS);
  private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** An engine with 10 workers, a task timeout of 1 s and a backoff of 50 ms. */
  private static final class Fixture implements ClusterChannel, EngineListener {
    final Scheduler scheduler = new Scheduler(1);
    final EventLoop loop = new SimulatedProcess(scheduler, "engine", 0).createLoop();
    final List<Command> commands = new ArrayList<>();
    final List<String> schedule = new ArrayList<>();
    final WorkflowEngine engine;
    final Workflow workflow;
    long latencyNanos;
    boolean available = true;

    Fixture(FaultRates faults) {
      engine =
          new WorkflowEngine(
              loop,
              () -> this,
              new EngineOptions(7, 10, 1000, 50, 0, faults),
              History.create(loop::nanoTime),
              this);
      workflow = engine.startWorkflow("chat");
    }

    void runUntilIdle() {
      List<Boolean> idle = new ArrayList<>();
      engine.drain(() -> idle.add(true));
      assertThat(scheduler.runUntil(() -> !idle.isEmpty(), Duration.ofHours(1))).isTrue();
    }

    <T extends Command> List<T> getCommands(Class<T> type) {
      return commands.stream().filter(type::isInstance).map(type::cast).toList();
    }

    List<String> getOpenedEpochs() {
      return getCommands(Command.Open.class).stream()
          .map(open -> open.attempt().epoch() + " " + open.concurrentTasks())
          .toList();
    }

    List<Outcome> getOutcomes() {
      return getCommands(Command.Open.class).stream()
          .map(open -> getOutcome(open.attempt()))
          .toList();
    }

    Outcome getOutcome(AttemptId id) {
      return engine.getOutcome(new AttemptInfo(id, true, "", 0, 0, 0));
    }

    @Override
    public void onStepFinished(Workflow workflow, StepProfile profile, long scheduledNanos) {
      schedule.add(workflow.getStream() + " finished at " + scheduledNanos / 1e6);
    }

    @Override
    public void onWithdrawalDue(AttemptSchedule attempt) {
      schedule.add(
          attempt.getWorkflow().getStream()
              + " withdrawn at "
              + attempt.getWithdrawalNanos() / 1e6);
    }

    @Override
    public void send(Request request, Consumer<Response> callback) {
      if (request instanceof Command command) {
        commands.add(command);
        Response response =
            available
                ? acceptCommand(command)
                : new Response.Refused(ErrorCode.UNAVAILABLE, "no leader");
        loop.schedule(latencyNanos, () -> callback.accept(response));
      }
    }

    private static Response acceptCommand(Command command) {
      if (command instanceof Command.Append append) {
        return new Response.Appended(append.sequence() + append.records().getRecordCount());
      }
      if (command instanceof Command.Commit) {
        return new Response.Committed(0, 0);
      }
      return command instanceof Command.Open ? new Response.Opened(List.of()) : new Response.Done();
    }

    @Override
    public Cancellable subscribe(String stream, boolean provisional, Subscriber subscriber) {
      throw new UnsupportedOperationException("the engine does not subscribe");
    }

    @Override
    public void close() {}
  }

  private final Fixture fixture =
      new Fixture(new FaultRates(0, 0, 0, Sampler.ofConstant(30_000), 0, 0, 0));
  private final WorkflowEngine engine = fixture.engine;

  private void runScript(AttemptFault... faults) {
    engine.runScript(
        fixture.workflow,
        Arrays.stream(faults).map(fault -> new AttemptScript(STEP, fault, 0.5)).toList(),
        0);
    fixture.runUntilIdle();
  }

  @Test
  void retriesAfterDoublingBackoffOrTaskTimeout() {
    runScript(AttemptFault.REPORTED_FAILURE, AttemptFault.REPORTED_FAILURE, AttemptFault.TIMEOUT);

    assertThat(fixture.schedule)
        .containsExactly(
            "chat withdrawn at 300.0",
            "chat withdrawn at 650.0",
            "chat withdrawn at 2050.0",
            "chat finished at 2450.0");
    assertThat(fixture.getOpenedEpochs())
        .containsExactly("[1, 2, 1] []", "[1, 2, 2] []", "[1, 2, 3] []", "[1, 2, 4] []");
    assertThat(fixture.getOutcomes())
        .containsExactly(Outcome.FAILED, Outcome.FAILED, Outcome.FAILED, Outcome.COMPLETED);
    assertThat(fixture.getCommands(Command.Abort.class)).hasSize(2);
    assertThat(fixture.getCommands(Command.Commit.class)).hasSize(1);
  }

  @Test
  void zombieSendsItsRemainingWritesButNoOutcome() {
    runScript(AttemptFault.ZOMBIE);
    fixture.commands.clear();
    fixture.scheduler.runFor(Duration.ofSeconds(30));

    assertThat(fixture.getCommands(Command.Append.class))
        .extracting(Command.Append::sequence)
        .containsExactly(2L, 3L);
    assertThat(fixture.commands).hasSize(3);
    assertThat(fixture.getOutcome(fixture.getCommands(Command.Prepare.class).get(0).attempt()))
        .isEqualTo(Outcome.FAILED);
  }

  @Test
  void lostOutcomeIsCompletedOnlyForTheStampedWriter() {
    runScript(AttemptFault.LOST_OUTCOME);

    assertThat(fixture.getCommands(Command.Commit.class)).isEmpty();
    assertThat(fixture.getOutcomes()).containsExactly(Outcome.COMPLETED);
    assertThat(fixture.getOutcome(new AttemptId("chat", "workflow", new Epoch(1, 2, 1), "other")))
        .isEqualTo(Outcome.FAILED);
    assertThat(fixture.getOutcome(new AttemptId("chat", "workflow", new Epoch(2, 2, 1), "other")))
        .isEqualTo(Outcome.UNKNOWN);
    assertThat(fixture.getOutcome(new AttemptId("other", "workflow", new Epoch(1, 2, 1), "other")))
        .isEqualTo(Outcome.UNKNOWN);
  }

  @Test
  void terminationEndsAllStepsWithoutAMessage() {
    engine.runStep(engine.startChild(fixture.workflow, "child"), STEP, 0);
    assertThat(engine.getEndReason("chat", "")).isEmpty();
    runScript(AttemptFault.TERMINATION);

    assertThat(fixture.commands).hasOnlyElementsOfTypes(Command.Open.class, Command.Append.class);
    assertThat(fixture.getOutcomes()).containsExactly(Outcome.FAILED, Outcome.FAILED);
    assertThat(engine.getEndReason("chat", "")).contains("terminated");
    assertThat(engine.runStep(fixture.workflow, STEP, SECOND_NANOS)).isFalse();
  }

  @Test
  void continueAsNewAndCloseWaitForRunningSiblings() {
    engine.runStep(fixture.workflow, STEP, 0);
    engine.runStep(
        fixture.workflow,
        new StepProfile(
            Sampler.ofConstant(1), Sampler.ofConstant(1), Sampler.ofConstant(0), RECORDS, 1, 0),
        0);
    engine.schedule(
        SECOND_NANOS / 10,
        () -> {
          engine.runStep(fixture.workflow, STEP, SECOND_NANOS / 10);
          engine.closeWorkflow(fixture.workflow, SECOND_NANOS / 10);
        });
    fixture.runUntilIdle();

    assertThat(fixture.getOpenedEpochs())
        .containsExactly("[1, 2, 1] []", "[1, 4, 1] [2]", "[2, 2, 1] []", "[2, 5, 1] []");
    assertThat(fixture.getOutcomes()).containsOnly(Outcome.COMPLETED);
    assertThat(fixture.schedule).endsWith("chat finished at 800.0");
    assertThat(fixture.getCommands(Command.Prepare.class))
        .extracting(Command.Prepare::close)
        .containsExactly(false, false, false, true);
  }

  @Test
  void refusedAttemptIsRetriedBeforeTheNextStepStarts() {
    fixture.available = false;
    engine.runStep(fixture.workflow, STEP, 0);
    engine.schedule(SECOND_NANOS, () -> engine.runStep(fixture.workflow, STEP, SECOND_NANOS));
    fixture.scheduler.runFor(Duration.ofSeconds(3));
    assertThat(fixture.schedule)
        .containsExactly("chat finished at 400.0", "chat finished at 1400.0");
    assertThat(fixture.getOpenedEpochs())
        .hasSizeGreaterThan(1)
        .allMatch(epoch -> epoch.startsWith("[1, 2, "));
    assertThat(fixture.getOutcomes()).doesNotContain(Outcome.COMPLETED);

    fixture.available = true;
    fixture.runUntilIdle();

    assertThat(engine.getCounters().get(EngineCounter.RECORDS_COMPLETED)).isEqualTo(8);
    assertThat(engine.getCounters().get(EngineCounter.PARALLEL_TASKS)).isZero();
  }

  @Test
  void replayReissuesTheLatestThreeStepsWithTheSameBytes() {
    Fixture replaying = new Fixture(new FaultRates(0, 0, 0, Sampler.ofConstant(0), 0, 0, 1));
    for (int i = 0; i < 6; i++) {
      replaying.engine.runStep(
          replaying.workflow, StepProfile.ofFixed(1, 1, RECORDS), replaying.loop.nanoTime());
      replaying.runUntilIdle();
    }

    List<Command.Append> appends = replaying.getCommands(Command.Append.class);
    assertThat(appends).hasSize(6 + 1 + 2 + 3 + 3 + 3);
    long writerCount = appends.stream().map(Command.Append::attempt).distinct().count();
    assertThat(writerCount).isStrictlyBetween(6L, 18L);
    assertThat(appends.stream().distinct().count()).isEqualTo(writerCount);
  }

  @Test
  void workerFaultsRetryTheAttemptsOfTheAffectedWorkers() {
    for (int i = 0; i < 1000; i++) {
      engine.runStep(engine.startWorkflow("chat/" + i), StepProfile.ofFixed(10, 2000, RECORDS), 0);
    }
    EngineCounters counters = engine.getCounters();
    engine.loseWorkers(0.8, SECOND_NANOS, 2 * SECOND_NANOS);
    fixture.scheduler.runFor(Duration.ofMillis(1500));
    assertThat(counters.get(EngineCounter.ATTEMPTS_TIMED_OUT)).isBetween(350L, 450L);
    fixture.scheduler.runFor(Duration.ofSeconds(1));
    assertThat(counters.get(EngineCounter.ATTEMPTS_TIMED_OUT)).isBetween(750L, 850L);

    engine.failAttempts(1, 0);
    fixture.scheduler.runFor(Duration.ofSeconds(1));
    assertThat(counters.get(EngineCounter.ATTEMPTS_FAILED)).isEqualTo(1000);

    engine.pauseWorkers(1, 5 * SECOND_NANOS);
    fixture.commands.clear();
    fixture.scheduler.runFor(Duration.ofSeconds(4));
    assertThat(fixture.commands).isEmpty();
    fixture.runUntilIdle();
    assertThat(counters.get(EngineCounter.ZOMBIES_RESUMED)).isEqualTo(1000);
    assertThat(counters.get(EngineCounter.ATTEMPTS_COMPLETED)).isEqualTo(1000);
  }

  @Test
  void stopStepsCancelsRunningAndWaitingAttempts() {
    engine.runStep(fixture.workflow, STEP, 0);
    engine.runScript(
        fixture.workflow, List.of(new AttemptScript(STEP, AttemptFault.TIMEOUT, 0)), 0);
    fixture.scheduler.runFor(Duration.ofMillis(250));
    engine.stopSteps(() -> {});
    fixture.runUntilIdle();
    fixture.scheduler.runFor(Duration.ofSeconds(5));

    assertThat(fixture.getOutcomes()).containsExactly(Outcome.FAILED, Outcome.FAILED);
  }

  @Test
  void scheduleDoesNotDependOnTheStoreLatency() {
    List<String> expected = recordSchedule(0);
    assertThat(expected).hasSizeGreaterThan(500);
    assertThat(recordSchedule(3 * SECOND_NANOS)).isEqualTo(expected);
  }

  private static List<String> recordSchedule(long latencyNanos) {
    Fixture fixture =
        new Fixture(
            new FaultRates(
                0.2, 0.1, 0.1, Sampler.ofConstant(2000), 0.03, 0.1, 0.1, 0.1, 0.3, 1, 0));
    fixture.latencyNanos = latencyNanos;
    StepProfile profile =
        new StepProfile(
            Sampler.ofUniform(0, 5),
            Sampler.ofUniform(0, 80),
            Sampler.ofUniform(0, 50),
            RECORDS,
            0.2,
            0.03);
    for (int streamIndex = 0; streamIndex < 50; streamIndex++) {
      Workflow workflow = fixture.engine.startWorkflow("chat/" + streamIndex);
      for (int stepIndex = 0; stepIndex < 20; stepIndex++) {
        long timeNanos = stepIndex * SECOND_NANOS / 5;
        fixture.engine.schedule(
            timeNanos, () -> fixture.engine.runStep(workflow, profile, timeNanos));
      }
    }
    fixture.scheduler.runFor(Duration.ofSeconds(5));
    fixture.runUntilIdle();
    return fixture.schedule;
  }
}
