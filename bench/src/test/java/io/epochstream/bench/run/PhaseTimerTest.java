package io.epochstream.bench.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.epochstream.bench.measure.Latency;
import io.epochstream.bench.measure.LatencyHistogram;
import io.epochstream.bench.measure.Recorder;
import io.epochstream.bench.measure.Timeline;
import io.epochstream.bench.report.RunSamples.PhaseTime;
import io.epochstream.bench.workload.Workload;
import io.epochstream.bench.workload.WorkloadOverrides;
import io.epochstream.bench.workload.WorkloadParser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class PhaseTimerTest {
  private static final long MS = 1_000_000;
  private static final long SECOND = 1000 * MS;

  @Test
  void aPhaseEndsWithItsLastLateCommitInAWindowThatMissesTheLimit() throws IOException {
    Workload workload =
        WorkloadParser.parseFile(
            Path.of("workloads/saltgrove-faults.toml"), WorkloadOverrides.NONE);
    Timeline timeline = new Timeline(workload, -60 * SECOND);
    PhaseTimer timer = new PhaseTimer(workload, timeline, 3);
    // At 90 s, one late commit is under 1% of its window. At 143 s, it follows ten others.
    Map<Integer, Integer> lateCounts = Map.of(-50, 20, 90, 1, 141, 10, 143, 1);
    for (int second = -60; second < 330; second++) {
      LatencyHistogram visibility = new LatencyHistogram();
      for (int i = 0; i < 100; i++) {
        visibility.recordNanos((i < lateCounts.getOrDefault(second, 0) ? 510 : 490) * MS);
      }
      timer.addDeliveries(visibility, second * SECOND);
    }
    Recorder recorder = new Recorder();
    recorder.setTimeline(timeline);
    recorder.recordLatency(Latency.READER_FAILOVER, 210 * SECOND, 2 * SECOND);

    Map<String, Double> seconds =
        timer.listPhases(7 * SECOND, recorder.getMeasurements(), 350 * SECOND).stream()
            .collect(Collectors.toMap(PhaseTime::name, PhaseTime::seconds));

    assertThat(seconds)
        .containsEntry("preload", 7.0)
        .containsEntry("warm-up", 10.0)
        .containsEntry("worker_pause at 80 s", 0.0)
        .containsEntry("server_power_loss at 140 s", 3.0)
        .containsEntry("server_pause at 210 s", 0.0)
        .containsEntry("read-back", 20.0);
    assertThat(seconds.get("reader failover after server_pause at 210 s"))
        .isCloseTo(2, withinPercentage(1));
  }
}
