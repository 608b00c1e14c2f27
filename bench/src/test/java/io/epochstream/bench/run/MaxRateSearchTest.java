package io.epochstream.bench.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstream.bench.generator.GeneratorStatus;
import io.epochstream.bench.measure.LatencyHistogram;
import io.epochstream.bench.measure.Timeline;
import io.epochstream.bench.workload.Workload;
import io.epochstream.bench.workload.WorkloadOverrides;
import io.epochstream.bench.workload.WorkloadParser;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MaxRateSearchTest {
  private final List<Double> triedRates = new ArrayList<>();

  private MaxRateSearch.TrialRunner createRunner(double capacity) {
    return rate -> triedRates.add(rate) && rate <= capacity;
  }

  @ParameterizedTest
  @CsvSource({"90, 4", "110, 4", "30, 8", "1100, 10"})
  void probesConvergeOnTheCapacity(double capacity, int maxTrialCount) throws Exception {
    assertThat(MaxRateSearch.probeMaxRate(100, 20, createRunner(capacity)))
        .isBetween(capacity / MaxRateSearch.PRECISION, capacity);
    assertThat(triedRates).hasSizeLessThanOrEqualTo(maxTrialCount);
  }

  @Test
  void probeLimitReturnsTheBestRateSoFar() throws Exception {
    assertThat(MaxRateSearch.probeMaxRate(100, 3, createRunner(130))).isEqualTo(120);
    assertThat(triedRates).hasSize(3);
  }

  @Test
  void confirmationLowersTheRateUntilItIsSustained() throws Exception {
    assertThat(MaxRateSearch.confirmRate(100, createRunner(100))).isEqualTo(100);
    assertThat(MaxRateSearch.confirmRate(100, createRunner(90))).isBetween(85.0, 90.0);
  }

  @Test
  void searchEndsIfNoRateIsSustained() throws Exception {
    assertThat(MaxRateSearch.probeMaxRate(100, 20, createRunner(0))).isZero();
    assertThat(MaxRateSearch.confirmRate(100, createRunner(0))).isZero();
    triedRates.clear();
    assertThat(MaxRateSearch.confirmRate(0, createRunner(0))).isZero();
    assertThat(triedRates).isEmpty();
  }

  @Test
  void lateDeliveriesAbortATrialOnlyInTheMeasuredPeriod() {
    Workload workload =
        WorkloadParser.parseFile(Path.of("workloads/ingest.toml"), WorkloadOverrides.NONE);
    Timeline timeline = new Timeline(workload, 0);
    OverloadDetector detector = new OverloadDetector(workload);
    addStatuses(detector, timeline, 0, 15, 9000, 0);
    addStatuses(detector, timeline, 15, 25, 900, 0);
    addStatuses(detector, timeline, 25, 35, 9000, 1);
    assertThatThrownBy(() -> addStatuses(detector, timeline, 35, 41, 1100, 0))
        .isInstanceOf(OverloadDetector.OverloadException.class)
        .hasMessageContaining("acknowledged 700 ");
  }

  private static void addStatuses(
      OverloadDetector detector,
      Timeline timeline,
      int fromSecond,
      int toSecond,
      int latencyMs,
      int violationCount) {
    for (int second = fromSecond; second < toSecond; second++) {
      LatencyHistogram visibility = new LatencyHistogram();
      visibility.recordNanos(Timeline.millisToNanos(latencyMs));
      detector.onStatus(
          timeline,
          new GeneratorStatus(
              0, 700L * second, 1, violationCount, visibility, new LatencyHistogram(), null),
          Timeline.secondsToNanos(second));
    }
  }
}
