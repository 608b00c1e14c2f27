package io.epochstream.bench.reader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.epochstream.bench.backend.SilentChannel;
import io.epochstream.bench.measure.Latency;
import io.epochstream.bench.measure.LatencyHistogram;
import io.epochstream.bench.measure.Recorder;
import io.epochstream.bench.measure.Timeline;
import io.epochstream.bench.workload.WorkloadOverrides;
import io.epochstream.bench.workload.WorkloadParser;
import io.epochstream.runtime.netty.NettyEventLoop;
import io.epochstream.testkit.engine.AttemptFault;
import io.epochstream.testkit.engine.AttemptSchedule;
import io.epochstream.testkit.engine.AttemptScript;
import io.epochstream.testkit.engine.EngineListener;
import io.epochstream.testkit.engine.EngineOptions;
import io.epochstream.testkit.engine.FaultRates;
import io.epochstream.testkit.engine.StepProfile;
import io.epochstream.testkit.engine.WorkflowEngine;
import io.epochstream.testkit.history.History;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReaderLatenciesTest {
  private static final long MS = 1_000_000;

  private final Recorder recorder = new Recorder();
  private final ReaderLatencies latencies = new ReaderLatencies("group", true, recorder);

  ReaderLatenciesTest() {
    recorder.setTimeline(
        new Timeline(
            WorkloadParser.parseFile(
                Path.of("src/test/resources/small.toml"),
                new WorkloadOverrides(null, 0.0, 1000.0, 1)),
            System.nanoTime()));
    latencies.startSampling(System.nanoTime());
  }

  @Test
  void visibilityEndsAtTheLastRecordAndExcludesTransferTime() {
    AttemptSchedule attempt = scheduleAttempt(AttemptFault.NONE);
    latencies.expectCommit(attempt);
    latencies.onCommitted(attempt, 1, 125_000, attempt.getCompletionNanos() + 5 * MS);
    assertThat(latencies.hasExpectations()).isTrue();
    latencies.onCommitted(attempt, 2, 125_000, attempt.getCompletionNanos() + 50 * MS);
    assertThat(latencies.hasExpectations()).isFalse();
    assertSingleSample(Latency.COMMIT_VISIBILITY, 30);
  }

  @Test
  void expectationsAreDescribedWithKindAndTimes() {
    long startNanos = recorder.getTimeline().getStartNanos();
    latencies.expectCommit(scheduleAttempt(AttemptFault.LOST_OUTCOME));
    latencies.expectEndMarker(startNanos + 500_000 * MS);
    assertThat(latencies.describeExpectations(startNanos + 515_000 * MS))
        .satisfiesExactly(
            first -> assertThat(first).startsWith("lost outcome due at "),
            second -> assertThat(second).isEqualTo("end marker due at 500000 ms, 15000 ms ago"));
  }

  @Test
  void missingDeliveryIsInfinite() {
    latencies.expectCommit(scheduleAttempt(AttemptFault.NONE));
    latencies.expireExpectations();
    assertSingleSample(Latency.COMMIT_VISIBILITY, LatencyHistogram.INFINITE_MS);
  }

  @Test
  void readerThatIsNotCaughtUpGivesNoSample() {
    latencies.stopSampling();
    AttemptSchedule attempt = scheduleAttempt(AttemptFault.NONE);
    latencies.expectCommit(attempt);
    latencies.onCommitted(attempt, 2, 0, attempt.getCompletionNanos() + MS);
    assertThat(getSamples(Latency.COMMIT_VISIBILITY).getSampleCount()).isZero();
  }

  @Test
  void lostOutcomeIsMeasuredOnlyAsUnreported() {
    AttemptSchedule attempt = scheduleAttempt(AttemptFault.LOST_OUTCOME);
    latencies.expectCommit(attempt);
    latencies.onCommitted(attempt, 2, 0, attempt.getCompletionNanos() + 3000 * MS);
    assertSingleSample(Latency.UNREPORTED_OUTCOME, 3000);
    assertThat(getSamples(Latency.COMMIT_VISIBILITY).getSampleCount()).isZero();
  }

  @Test
  void recordResentAfterAResetIsSampledOnce() {
    AttemptSchedule attempt = scheduleAttempt(AttemptFault.REPORTED_FAILURE);
    latencies.onProvisional(attempt, 1, attempt.getRecordNanos(0) + 7 * MS);
    latencies.onReset(attempt.getRecordNanos(0) + 8 * MS);
    latencies.onProvisional(attempt, 1, attempt.getRecordNanos(0) + 9 * MS);
    latencies.expectWithdrawal(attempt);
    latencies.onWithdraw(attempt, attempt.getWithdrawalNanos() + 20 * MS);
    assertSingleSample(Latency.PROVISIONAL, 7);
    assertSingleSample(Latency.WITHDRAW, 20);
  }

  private void assertSingleSample(Latency latency, double expectedMs) {
    assertThat(getSamples(latency).getSampleCount()).isOne();
    assertThat(getSamples(latency).getPercentileMs(100)).isCloseTo(expectedMs, withinPercentage(1));
  }

  private LatencyHistogram getSamples(Latency latency) {
    return recorder.getMeasurements().total().getHistogram(latency);
  }

  /**
   * Returns the schedule of an attempt with two records, once its completion or withdrawal is due.
   */
  private static AttemptSchedule scheduleAttempt(AttemptFault fault) {
    CompletableFuture<AttemptSchedule> due = new CompletableFuture<>();
    EngineListener listener =
        new EngineListener() {
          @Override
          public void onCompletionDue(AttemptSchedule attempt) {
            due.complete(attempt);
          }

          @Override
          public void onWithdrawalDue(AttemptSchedule attempt) {
            due.complete(attempt);
          }
        };
    try (NettyEventLoop loop = new NettyEventLoop("test", due::completeExceptionally)) {
      loop.execute(
          () -> {
            WorkflowEngine engine =
                new WorkflowEngine(
                    loop,
                    SilentChannel::new,
                    new EngineOptions(1, 1, 60_000, 60_000, 0, FaultRates.NONE),
                    History.create(loop::nanoTime),
                    listener);
            StepProfile profile = StepProfile.ofFixed(2, 1, (writer, sequence) -> new byte[0]);
            engine.runScript(
                engine.startWorkflow("stream"),
                List.of(new AttemptScript(profile, fault, 0.9)),
                loop.nanoTime());
          });
      return due.join();
    }
  }
}
