package io.epochstream.bench.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstream.bench.schedule.PartitionId;
import io.epochstream.bench.workload.Workload;
import io.epochstream.bench.workload.WorkloadOverrides;
import io.epochstream.bench.workload.WorkloadParser;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class GeneratorLayoutTest {
  private static final int MAX_SOCKET_COUNT = 18_000;

  @Test
  void processesHaveRoomForAllConnections() {
    // 75,000 readers, 3,750 half-open sockets and 3,125 workers with 6 connections each.
    assertThat(assignPartitions(0.5, 6)).hasSize(6);
    // 150,000 readers, 7,500 half-open sockets and 6,250 workers with 21 connections each.
    assertThat(assignPartitions(1, 21)).hasSize(17);
    assertThat(assignPartitions(0.05, 3)).hasSize(1);
  }

  @Test
  void tooFewThreadsForTheConnectionsAreRefused() {
    assertThatThrownBy(() -> createLayout(0.5, 6).assignPartitions(PartitionId.WHOLE, 4))
        .hasMessageContaining("raise --threads");
  }

  private static List<List<Integer>> assignPartitions(double scale, int serverCount) {
    GeneratorLayout layout = createLayout(scale, serverCount);
    return layout.assignPartitions(PartitionId.WHOLE, layout.computeThreadCount());
  }

  private static GeneratorLayout createLayout(double scale, int serverCount) {
    Workload workload =
        WorkloadParser.parseFile(
            Path.of("workloads/saltgrove.toml"), new WorkloadOverrides(scale, null, null, 1));
    return new GeneratorLayout(workload, 1, serverCount, MAX_SOCKET_COUNT);
  }
}
