package io.epochstream.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.bench.backend.Target;
import io.epochstream.bench.schedule.PartitionId;
import io.epochstream.bench.workload.WorkloadOverrides;
import io.epochstream.server.security.Credentials;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

class RateSeriesTest {
  @Test
  @EnabledIfSystemProperty(named = "epochstream.largeTests", matches = "true")
  void rampRunsHalfTheRateOnTheServersOfItsTrial(@TempDir Path directory) throws Exception {
    List<String> lines = new CopyOnWriteArrayList<>();
    RunOptions options =
        new RunOptions(
            "epochstream",
            List.of(),
            List.of(),
            Credentials.NONE,
            new Target.Topology(3, 0),
            directory,
            null,
            1,
            PartitionId.WHOLE,
            null,
            /* steerReaders= */ false);
    RateSeries series =
        new RateSeries(
            Path.of("src/test/resources/small-peers.toml"),
            WorkloadOverrides.NONE,
            options,
            /* ramps= */ true,
            lines::add);

    List<Trial> trials = series.runRates(List.of(400.0)).trials();

    assertThat(lines).filteredOn(line -> line.startsWith("starting servers")).hasSize(1);
    assertThat(lines).anyMatch(line -> line.startsWith("ramp: offered 200 appends/s"));
    assertThat(trials).extracting(Trial::offeredAppendsPerSecond).containsExactly(400.0);
    assertThat(trials.get(0).limitedBy()).doesNotContain(Trial.VIOLATIONS, Trial.FAILURES);
  }
}
