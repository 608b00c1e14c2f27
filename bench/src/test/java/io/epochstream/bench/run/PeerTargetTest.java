package io.epochstream.bench.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.epochstream.bench.backend.Target;
import io.epochstream.bench.report.Report;
import io.epochstream.bench.report.ReportBuilder;
import io.epochstream.bench.schedule.PartitionId;
import io.epochstream.bench.workload.Workload;
import io.epochstream.bench.workload.WorkloadOverrides;
import io.epochstream.bench.workload.WorkloadParser;
import io.epochstream.server.security.Credentials;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Runs a small workload on the peers' real servers. A missing peer is a skip, except in CI. */
class PeerTargetTest {
  @TempDir Path directory;

  @Test
  void valkeyRefusesZombiesAndWithdrawsFailedAttempts() throws Exception {
    Report report = runWorkload("valkey");
    assertThat(report.unsupported()).contains("close_rate").doesNotContain("zombie_rate");
    assertThat(report.totalCounts().get("attemptsFailed")).isPositive();
    assertThat(report.totalCounts().get("zombiesRefused")).isPositive();
    assertThat(report.totalCounts().get("parallelTasks")).isZero();
  }

  @Test
  void kafkaDeliversEveryRecordAndReportsFencingAsUnsupported() throws Exception {
    assertThat(runWorkload("kafka").unsupported()).contains("zombie_rate", "from_start_share");
  }

  @Test
  @EnabledIfSystemProperty(named = "epochstream.largeTests", matches = "true")
  void transactionalKafkaDeliversEveryRecord() throws Exception {
    assertThat(runWorkload("kafka-transactional").unsupported()).contains("from_start_share");
  }

  private Report runWorkload(String target) throws Exception {
    Optional<String> error = Target.getByName(target).findInstallationError();
    assumeTrue(error.isEmpty() || Boolean.parseBoolean(System.getenv("CI")), error::get);
    Workload workload =
        WorkloadParser.parseFile(
            Path.of("src/test/resources/small-peers.toml"), WorkloadOverrides.NONE);
    RunOptions options =
        new RunOptions(
            target,
            List.of(),
            List.of(),
            Credentials.NONE,
            new Target.Topology(3, 0),
            directory,
            null,
            2,
            PartitionId.WHOLE,
            null,
            /* steerReaders= */ false);
    Report report =
        ReportBuilder.buildReport(new WorkloadRun(workload, options, line -> {}).collectSamples());
    assertThat(report.violations()).isEmpty();
    assertThat(report.failures()).isEmpty();
    assertThat(report.passed()).isFalse();
    assertThat(report.totalCounts().get("recordsCompleted")).isPositive();
    assertThat(report.totalCounts().get("recordsChecked"))
        .as("the records of the read-back and of the readers")
        .isGreaterThan(report.totalCounts().get("recordsCompleted"));
    return report;
  }
}
