package io.epochstream.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RandomWorkloadTest {
  private static final Path BASE = Path.of("workloads/saltgrove-faults.toml");

  @Test
  void seedDeterminesTheWorkload() throws IOException {
    assertThat(RandomWorkload.drawToml(BASE, 7)).isEqualTo(RandomWorkload.drawToml(BASE, 7));
  }

  @Test
  void workloadsAreValidAndCoverEveryKindOfEvent(@TempDir Path directory) throws IOException {
    Set<TimedEvent.Kind> kinds = EnumSet.noneOf(TimedEvent.Kind.class);
    for (int seed = 0; seed < 30; seed++) {
      Path file =
          Files.writeString(directory.resolve("drawn.toml"), RandomWorkload.drawToml(BASE, seed));
      Workload workload = WorkloadParser.parseFile(file, WorkloadOverrides.NONE);
      List<TimedEvent> events = workload.events();

      assertThat(workload.getAppendsPerSecond()).isBetween(230_000.0, 282_000.0);
      assertThat(workload.limits().serverCores()).isEqualTo(24);
      assertThat(workload.limits().majorityWindowP99Ms()).isEqualTo(500);
      assertThat(workload.getMeasuredEvents()).isEqualTo(events);
      assertThat(events)
          .anyMatch(event -> events.stream().anyMatch(other -> startsDuring(event, other)));
      events.forEach(event -> kinds.add(event.kind()));
    }
    assertThat(kinds).containsExactly(TimedEvent.Kind.values());
  }

  private static boolean startsDuring(TimedEvent event, TimedEvent other) {
    return !event.equals(other)
        && event.atSeconds() >= other.atSeconds()
        && event.atSeconds() < other.atSeconds() + other.forSeconds();
  }
}
