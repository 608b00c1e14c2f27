package io.epochstream.bench.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.epochstream.bench.backend.Deployment;
import io.epochstream.bench.generator.GeneratorResult;
import io.epochstream.bench.measure.Counter;
import io.epochstream.bench.measure.Latency;
import io.epochstream.bench.measure.Recorder;
import io.epochstream.bench.measure.Timeline;
import io.epochstream.bench.schedule.PartitionId;
import io.epochstream.bench.workload.RandomWorkload;
import io.epochstream.bench.workload.Workload;
import io.epochstream.bench.workload.WorkloadOverrides;
import io.epochstream.bench.workload.WorkloadParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReportBuilderTest {
  private static final long MS = 1_000_000;
  private static final long SECOND = 1000 * MS;

  private final Recorder recorder = new Recorder();
  private final List<RunSamples.Election> elections = new ArrayList<>();
  private final List<RunSamples.MajoritySample> majorities = new ArrayList<>();
  private Workload workload;
  private long diskBytesPerSecond;

  @BeforeEach
  void parseWorkload(@TempDir Path directory) throws IOException {
    Files.copy(Path.of("workloads/saltgrove.toml"), directory.resolve("base.toml"));
    Path file =
        Files.writeString(
            directory.resolve("workload.toml"),
            """
        extends = "base.toml"
        warmup_s = 10
        duration_s = 100
        events = [{ at_s = 20, kind = "load_burst", factor = 2, for_s = 2, grace_s = 5 }]
        pass = { max_disk_growth = 1.5 }
        """);
    workload = WorkloadParser.parseFile(file, WorkloadOverrides.NONE);
    recorder.setTimeline(new Timeline(workload, -10 * SECOND));
  }

  @Test
  void warmupAndGraceAreExemptAndRecoveryCountsOnlyForWindows() {
    recorder.recordCommitVisibility("tools", -SECOND, 9000 * MS);
    recorder.recordCommitVisibility("tools", 24 * SECOND, 8000 * MS);
    recorder.recordCommitVisibility("tools", 54 * SECOND, 400 * MS);
    recorder.recordCommitVisibility("tools", 55 * SECOND, 20 * MS);
    recorder.recordCommitVisibility("tools", 100 * SECOND, 9000 * MS);
    recorder.recordLatency(Latency.APPEND_ACK, 54 * SECOND, 400 * MS);
    Report report = buildReport(0, List.of());
    assertThat(report.passed()).isTrue();
    assertThat(report.commitVisibilityP99Ms()).isCloseTo(20, withinPercentage(1));
    assertThat(report.worstWindowP99Ms()).isCloseTo(400, withinPercentage(1));
    assertThat(report.windows().get(4).commitVisibilityP99Ms())
        .isCloseTo(8000, withinPercentage(1));
    assertThat(report.serverCoresUsed()).isEqualTo(2);
  }

  @Test
  void majorityLimitExemptsOnlyTheWindowsWithoutAMajority(@TempDir Path directory)
      throws IOException {
    String text = RandomWorkload.drawToml(Path.of("workloads/saltgrove.toml"), 1);
    workload =
        WorkloadParser.parseFile(
            Files.writeString(directory.resolve("drawn.toml"), text), WorkloadOverrides.NONE);
    recorder.recordCommitVisibility("tools", 4 * SECOND, 9000 * MS);
    recorder.recordCommitVisibility("tools", 9 * SECOND, 9000 * MS);
    assertThat(buildReport(0, List.of()).unsupported()).containsExactly("majority_window_p99_ms");

    majorities.add(new RunSamples.MajoritySample(5.5, false));
    majorities.add(new RunSamples.MajoritySample(11, true));
    assertThat(buildReport(0, List.of()).passed()).as("every window is exempt").isFalse();
    recorder.recordCommitVisibility("tools", 10 * SECOND, 400 * MS);
    assertThat(buildReport(0, List.of()).passed()).isTrue();

    recorder.recordCommitVisibility("tools", 10 * SECOND, 600 * MS);
    assertThat(buildReport(0, List.of()).getMissedLimits())
        .containsExactly("majority_window_p99_ms");
  }

  @Test
  void oneWindowWithAMissingDeliveryFailsTheRun() {
    IntStream.range(0, 1000).forEach(i -> recorder.recordCommitVisibility("tools", 0, MS));
    recorder.recordCommitVisibility("tools", 5 * SECOND, Recorder.INFINITE_NANOS);
    Report report = buildReport(0, List.of());
    assertThat(report.getMissedLimits()).containsExactly("window_p99_ms");
    assertThat(Summary.formatReport(report))
        .contains("infinite")
        .endsWith("FAILED: saltgrove at scale 1 for 100 s, 0 violations, 1 limits missed");
  }

  @Test
  void eachLimitCanBeMissed() {
    for (Latency latency : Latency.values()) {
      recorder.recordLatency(latency, 0, 13 * SECOND);
    }
    recorder.recordCommitVisibility("idle", 0, 26 * MS);
    recorder.addCount(Counter.RECORDS_SCHEDULED_TO_COMMIT, 0, 100);
    recorder.addCount(Counter.RECORDS_COMMITTED, 0, 99);
    diskBytesPerSecond = 100;
    Report report = buildReport(0, List.of());
    assertThat(report.getMissedLimits())
        .containsExactly(
            "steady_p99_ms of idle",
            "append_ack_p99_ms",
            "provisional_p99_ms",
            "withdraw_p99_ms",
            "unreported_outcome_max_ms",
            "catch_up_p99_ms",
            "reader_failover_p99_ms",
            "min_goodput_share",
            "max_disk_growth");
    assertThat(report.valid()).isFalse();
  }

  @Test
  void violationOrUnsupportedPartPreventsAPass() {
    assertThat(Summary.formatVerdict(buildReport(1, List.of()))).isEqualTo("FAILED");
    assertThat(Summary.formatVerdict(buildReport(0, List.of("server_add"))))
        .isEqualTo("INCOMPLETE");
  }

  @Test
  void mergeAddsTheGeneratorsCpuAndCountsTheServersOnce() {
    Report report =
        ReportBuilder.buildReport(
            RunSamples.mergeParts(
                List.of(
                    createSamples(new PartitionId(1, 2), 0, List.of()),
                    createSamples(new PartitionId(0, 2), 0, List.of()))));
    assertThat(Summary.formatReport(report))
        .contains("generator: 2 cores", "2 cores used (limit 6)");
    assertThat(report.serverMachineCoresUsed()).isEqualTo(5);
    assertThat(report.generatorMachineCoresUsed()).isEqualTo(8);
  }

  @Test
  void mergeReportsWhenHalfAndNinetyPercentAndAllOfThePartsFinishedAPhase() {
    List<RunSamples> parts =
        IntStream.range(0, 20)
            .mapToObj(index -> createSamples(new PartitionId(index, 20), 0, List.of()))
            .toList();
    assertThat(ReportBuilder.buildReport(RunSamples.mergeParts(parts)).phases())
        .containsExactly(Map.entry("preload", new Report.PhaseSummary(19, 27, 29, 19)));
  }

  @Test
  void summaryListsUnexplainedElectionsAndDiskBytesPerPayloadByte() {
    elections.add(new RunSamples.Election(21, new Deployment.ShardLeader(4, 2, 1), true));
    elections.add(new RunSamples.Election(70, new Deployment.ShardLeader(4, 3, 2), false));
    diskBytesPerSecond = 90;
    recorder.addCount(Counter.PAYLOAD_BYTES_APPENDED, 0, 2000);
    assertThat(Summary.formatReport(buildReport(0, List.of())))
        .contains(
            "elections: 2, of which no event explains 1",
            "unexplained election at 70 s: node 2 leads shard 4 in term 3",
            "disk bytes per payload byte: 4.5 ")
        .doesNotContain("at 21 s");
  }

  private Report buildReport(long violationCount, List<String> unsupported) {
    return ReportBuilder.buildReport(createSamples(PartitionId.WHOLE, violationCount, unsupported));
  }

  private RunSamples createSamples(
      PartitionId part, long violationCount, List<String> unsupported) {
    List<RunSamples.ResourceSample> resources =
        IntStream.rangeClosed(0, 100)
            .mapToObj(
                second ->
                    new RunSamples.ResourceSample(
                        second,
                        new Deployment.ServerUsage(
                            2.0 * second, 5.0 * second, 1000, 1000 + second * diskBytesPerSecond),
                        second,
                        4.0 * second))
            .toList();
    return new RunSamples(
        RunSamples.FORMAT_VERSION,
        "run",
        part,
        workload,
        new RunSamples.Environment("epochstream", 3, 6, 1, 1, 8, "17", false),
        new GeneratorResult(recorder.getMeasurements(), violationCount, List.of(), 0, Map.of()),
        resources,
        List.of(),
        elections,
        majorities,
        List.of(new RunSamples.PhaseTime("preload", part.index(), 10.0 + part.index())),
        unsupported,
        List.of());
  }
}
