package io.epochstream.bench.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstream.bench.backend.CpuAllocation;
import io.epochstream.bench.backend.Deployment;
import io.epochstream.bench.backend.Target;
import io.epochstream.bench.measure.Json;
import io.epochstream.bench.report.Report;
import io.epochstream.bench.report.ReportBuilder;
import io.epochstream.bench.report.RunSamples;
import io.epochstream.bench.report.Summary;
import io.epochstream.bench.schedule.PartitionId;
import io.epochstream.bench.workload.Workload;
import io.epochstream.bench.workload.WorkloadOverrides;
import io.epochstream.bench.workload.WorkloadParser;
import io.epochstream.server.security.Credentials;
import io.epochstream.testkit.history.HistoryDirectory;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs workloads against server and generator processes. */
class WorkloadRunTest {
  private static final Target.Topology TOPOLOGY = new Target.Topology(3, 3);

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"epochstream", "epochstream-websocket"})
  void everyEventRunsWithoutAViolation(String target) throws Exception {
    Workload workload = parseWorkload("small-events.toml");
    Path history = directory.resolve("history");
    RunOptions options =
        new RunOptions(
            target,
            List.of(),
            List.of(),
            Credentials.NONE,
            TOPOLOGY,
            directory.resolve("data"),
            history,
            2,
            PartitionId.WHOLE,
            null,
            /* steerReaders= */ false);

    Report report =
        ReportBuilder.buildReport(new WorkloadRun(workload, options, line -> {}).collectSamples());

    assertThat(report.violations()).isEmpty();
    assertThat(report.failures()).isEmpty();
    assertThat(report.unsupported()).isEmpty();
    assertThat(report.events()).hasSize(workload.events().size());
    for (String latency : List.of("commitVisibility", "withdraw", "catchUp", "readerFailover")) {
      assertThat(report.latencies().get(latency).sampleCount()).as(latency).isPositive();
    }
    assertThat(report.measuredCounts().get("readerConnectionFailures")).isPositive();
    assertThat(report.elections()).anyMatch(RunSamples.Election::explained);
    assertThat(report.measuredCounts().get("payloadBytesAppended")).isPositive();
    assertThat(HistoryDirectory.check(history).isPassed()).isTrue();
  }

  @Test
  void partsRunAgainstOneClusterAndMerge() throws Exception {
    Workload workload = parseWorkload("small.toml");
    List<RunSamples> parts = new ArrayList<>();
    try (Deployment servers =
        Target.getByName("epochstream")
            .startServers(workload, TOPOLOGY, CpuAllocation.UNLIMITED, directory)) {
      Instant startTime = Instant.now().plusSeconds(30);
      List<FutureTask<RunSamples>> runs = new ArrayList<>();
      for (int index = 0; index < 2; index++) {
        RunOptions options =
            new RunOptions(
                "epochstream",
                servers.getUrls(),
                List.of(),
                Credentials.NONE,
                TOPOLOGY,
                null,
                null,
                1,
                new PartitionId(index, 2),
                startTime,
                /* steerReaders= */ false);
        runs.add(new FutureTask<>(new WorkloadRun(workload, options, line -> {})::collectSamples));
        new Thread(runs.get(index)).start();
      }
      for (FutureTask<RunSamples> run : runs) {
        Json.writeFile(directory.resolve("samples.json"), run.get());
        parts.add(RunSamples.readFile(directory.resolve("samples.json")));
      }
    }

    Report report = ReportBuilder.buildReport(RunSamples.mergeParts(parts));

    assertThat(report.passed()).as(Summary.formatReport(report)).isTrue();
    assertThat(report.serverCoresUsed()).isPositive();
    assertThat(report.appendsPerSecond())
        .isPositive()
        .isEqualTo(
            parts.stream()
                .mapToDouble(part -> ReportBuilder.buildReport(part).appendsPerSecond())
                .sum());
    assertThat(report.latencies().values()).allMatch(latency -> latency.missingCount() == 0);
    assertThat(report.totalCounts().get("streamsChecked")).isGreaterThan(workload.openStreams());
    assertThatThrownBy(() -> RunSamples.mergeParts(parts.subList(0, 1)))
        .hasMessage("expected the parts [0/2, 1/2], but got [0/2]");
  }

  private static Workload parseWorkload(String name) {
    return WorkloadParser.parseFile(Path.of("src/test/resources", name), WorkloadOverrides.NONE);
  }
}
