package io.epochstream.bench.reader;

import static io.epochstream.bench.measure.AttemptSchedules.createRecorder;
import static io.epochstream.bench.measure.AttemptSchedules.scheduleAttempt;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.epochstream.bench.measure.Latency;
import io.epochstream.bench.measure.LatencyHistogram;
import io.epochstream.bench.measure.Recorder;
import io.epochstream.testkit.engine.AttemptFault;
import io.epochstream.testkit.engine.AttemptSchedule;
import org.junit.jupiter.api.Test;

class ReaderLatenciesTest {
  private static final long MS = 1_000_000;

  private final Recorder recorder = createRecorder();
  private final ReaderLatencies latencies = new ReaderLatencies("group", true, recorder);

  ReaderLatenciesTest() {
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
    latencies.expireExpectations(System.nanoTime());
    assertSingleSample(Latency.COMMIT_VISIBILITY, LatencyHistogram.INFINITE_MS);
  }

  @Test
  void readerThatIsNotCaughtUpGivesNoSample() {
    latencies.stopSampling(System.nanoTime());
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
    assertSingleSample(Latency.PROVISIONAL, 7);
    latencies.expectWithdrawal(attempt);
    latencies.onWithdraw(attempt, attempt.getWithdrawalNanos() + 20 * MS);
    assertSingleSample(Latency.WITHDRAW, 20);
  }

  @Test
  void missingProvisionalRecordIsInfiniteIfItWasDueBeforeTheReaderLeft() {
    AttemptSchedule attempt = scheduleAttempt(AttemptFault.NONE);
    latencies.expectRecords(attempt);
    latencies.stopSampling(attempt.getRecordNanos(1));
    assertThat(latencies.hasExpectations()).isTrue();
    latencies.expireExpectations(attempt.getRecordNanos(1) + 15_000 * MS);
    assertSingleSample(Latency.PROVISIONAL, LatencyHistogram.INFINITE_MS);
  }

  @Test
  void leavingReaderSamplesALateProvisionalRecord() {
    AttemptSchedule attempt = scheduleAttempt(AttemptFault.NONE);
    latencies.expectRecords(attempt);
    latencies.stopSampling(attempt.getRecordNanos(1));
    latencies.onProvisional(attempt, 1, attempt.getRecordNanos(0) + 900 * MS);
    assertThat(latencies.hasExpectations()).isFalse();
    assertSingleSample(Latency.PROVISIONAL, 900);
  }

  @Test
  void skippedRecordsOfAFailedAttemptAreTimedUntilTheirWithdrawal() {
    latencies.expectRecords(scheduleAttempt(AttemptFault.REPORTED_FAILURE));
    assertThat(latencies.hasExpectations()).isFalse();
    latencies.expireExpectations(System.nanoTime() + 1000 * MS);
    assertThat(getSamples(Latency.PROVISIONAL).getSampleCount()).isEqualTo(2);
    assertThat(getSamples(Latency.PROVISIONAL).getInfiniteCount()).isZero();
  }

  private void assertSingleSample(Latency latency, double expectedMs) {
    assertThat(getSamples(latency).getSampleCount()).isOne();
    assertThat(getSamples(latency).getPercentileMs(100)).isCloseTo(expectedMs, withinPercentage(1));
  }

  private LatencyHistogram getSamples(Latency latency) {
    return recorder.getMeasurements().total().getHistogram(latency);
  }
}
