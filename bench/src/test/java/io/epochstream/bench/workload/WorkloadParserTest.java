package io.epochstream.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.epochstream.bench.measure.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadParserTest {
  private static final Path SALTGROVE = Path.of("workloads/saltgrove.toml");

  @TempDir Path directory;

  @Test
  void everyBundledWorkloadParsesAndSurvivesJson() throws IOException {
    try (Stream<Path> files = Files.walk(Path.of("workloads"))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Workload workload = WorkloadParser.parseFile(file, WorkloadOverrides.NONE);
        assertThat(Json.MAPPER.readValue(Json.MAPPER.writeValueAsBytes(workload), Workload.class))
            .isEqualTo(workload);
      }
    }
  }

  @Test
  void scaleMultipliesPopulationsWithLowerBounds() {
    Workload half = WorkloadParser.parseFile(SALTGROVE, new WorkloadOverrides(0.5, null, 7.0, 1));
    assertThat(
            List.of(
                half.workflows(),
                half.openStreams(),
                half.engine().workers(),
                half.getActiveStreamCount(),
                half.getReaderCount()))
        .containsExactly(1_000_000, 1_500_000, 3125, 94_000, 75_000);
    assertThat(
            List.of(
                half.getAppendsPerSecond(), half.limits().serverCores(), half.durationSeconds()))
        .containsExactly(200_000.0, 12.0, 7.0);

    Workload tiny = WorkloadParser.parseFile(SALTGROVE, new WorkloadOverrides(1e-9, null, null, 1));
    assertThat(
            List.of(
                tiny.engine().workers(),
                tiny.getActiveStreamCount(),
                tiny.getIdleStreamCount(),
                tiny.getReaderCount()))
        .containsExactly(1, 3, 1, 5);
    assertThat(List.of(tiny.getAppendsPerSecond(), tiny.limits().serverCores()))
        .containsExactly(3.0, 6.0);
  }

  @Test
  void fixedGroupsIgnoreScaleAndRateFactor() throws IOException {
    Path file =
        writeFile(
            "fixed.toml", Files.readString(SALTGROVE).replace("fixed = false", "fixed = true"));
    Workload workload = WorkloadParser.parseFile(file, new WorkloadOverrides(0.01, null, null, 3));
    assertThat(workload.getAppendsPerSecond()).isEqualTo(400_000);
    assertThat(workload.getReaderCount()).isEqualTo(150_000);
    assertThat(workload.openStreams()).isEqualTo(188_001);
  }

  @Test
  void extendsMergesTablesByKeyAndAcceptsBomAndCrlf() throws IOException {
    Files.copy(SALTGROVE, Files.createDirectory(directory.resolve("base")).resolve("base.toml"));
    Workload workload =
        parseText(
            "\uFEFFextends = \"base/base.toml\"\r\nseed = 9\r\nreaders = []\r\n[pass]\r\nwindow_p99_ms = 250\r\n");
    assertThat(workload.seed()).isEqualTo(9);
    assertThat(workload.readers()).isEmpty();
    assertThat(workload.producers()).hasSize(3);
    assertThat(workload.limits().windowP99Ms()).isEqualTo(250);
    assertThat(workload.limits().appendAckP99Ms()).isEqualTo(50);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      seed = 1 | sead = 1 | unknown key sead
      workers = 6250 | wrkers = 6250 | unknown key engine.wrkers
      min = 2, p50 | min = 2, p55 | unknown key producers[0].records_per_attempt.p55
      duration_s = 120 | '' | missing key duration_s
      schema = 1 | schema = 2 | schema must be 1
      duration_s = 120 | duration_s = 0 | duration_s must be above 0
      duration_s = 120 | duration_s = nan | duration_s must be a number
      workers = 6250 | workers = "many" | engine.workers must be a number
      workers = 6250 | workers = 1.5 | engine.workers must be an integer
      replay_rate = 0.02 | replay_rate = 2 | engine.replay_rate must be a number from 0 to 1, but is 2
      p50 = 35, | p50 = 350, | records_per_attempt must be ordered
      mode = "committed" | mode = "dirty" | readers[1].mode must be one of [committed, provisional]
      target = "idle" | target = "other" | target "other" of readers "idle"
      name = "single-tokens" | name = "closed" | "closed" is repeated or reserved
      open_streams = 3_000_000 | open_streams = 10 | more than open_streams = 10
      seed = 1 | seed = | invalid TOML
      seed = 1 | extends = "workload.toml" | extends forms a cycle
      seed = 1 | extends = "absent.toml" | absent.toml: no such file
      warmup_s = 60 | events = [{ at_s = 1, kind = "rerank", share = 1 }] | unknown key events[0].share
      warmup_s = 60 | events = [{ at_s = 1, kind = "server_pause" }] | missing key events[0].target
      warmup_s = 60 | events = [{ at_s = 1, kind = "server_pause", target = "same" }] | needs an earlier event
      """)
  void invalidWorkloadNamesTheKey(String original, String replacement, String expectedMessage)
      throws IOException {
    String text = Files.readString(SALTGROVE).replace(original, replacement);
    assertThatThrownBy(() -> parseText(text))
        .isInstanceOf(WorkloadException.class)
        .hasMessageContaining(expectedMessage)
        .hasMessageContaining(".toml");
  }

  @Test
  void distributionInterpolatesInLogSpace() {
    Distribution distribution = new Distribution(0, 99, 99, 99, 9999);
    assertThat(distribution.getValueAt(0.25)).isCloseTo(9, within(1e-9));
    assertThat(distribution.getValueAt(0.7)).isEqualTo(99);
    assertThat(distribution.getValueAt(0.995)).isCloseTo(999, within(1e-6));
    assertThat(distribution.getMean())
        .isCloseTo((0.5 * 99 + 0.01 * 9900) / Math.log(100) + 0.49 * 100 - 1, within(1e-3));
  }

  private Workload parseText(String text) throws IOException {
    return WorkloadParser.parseFile(writeFile("workload.toml", text), WorkloadOverrides.NONE);
  }

  private Path writeFile(String name, String text) throws IOException {
    return Files.writeString(directory.resolve(name), text);
  }
}
