package io.epochstream.bench.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstream.bench.backend.Deployment;
import io.epochstream.bench.workload.TimedEvent;
import io.epochstream.bench.workload.Workload;
import io.epochstream.bench.workload.WorkloadOverrides;
import io.epochstream.bench.workload.WorkloadParser;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExternalEventsTest {
  private static final Workload WORKLOAD =
      WorkloadParser.parseFile(Path.of("workloads/saltgrove-faults.toml"), WorkloadOverrides.NONE);
  private static final List<URI> URLS =
      List.of(URI.create("http://a:1"), URI.create("http://a:2"), URI.create("http://b:1"));

  private record UnconnectedCluster(List<URI> getUrls) implements Deployment {
    @Override
    public ServerUsage readUsage() {
      return null;
    }

    @Override
    public void close() {}
  }

  @Test
  void outageCoversAllNodesOfItsHost(@TempDir Path directory) throws Exception {
    Path file =
        Files.writeString(
            directory.resolve("events.toml"),
            """
        extends = '%s'
        events = [
          { kind = "server_pause", at_s = 1, target = "random" },
          { kind = "server_pause", at_s = 1, target = "random" },
          { kind = "server_slow_disk", at_s = 2, target = "all", fsync_delay_ms = 1 },
        ]
        """
                .formatted(Path.of("workloads/ingest.toml").toAbsolutePath()));
    Workload workload = WorkloadParser.parseFile(file, WorkloadOverrides.NONE);
    Deployment deployment =
        new ExternalEvents(new UnconnectedCluster(URLS), workload, List.of("a", "b", "all"));
    List<String> changes = new ArrayList<>();
    for (TimedEvent event : workload.events()) {
      deployment.runEvent(event, (servers, started) -> changes.add(servers + " " + started));
    }
    assertThat(changes)
        .containsExactly(
            "[http://a:1, http://a:2] true",
            "[http://a:1, http://a:2] false",
            "[http://b:1] true",
            "[http://b:1] false");
  }

  @Test
  void hostsMustMatchTheEventsAndTheUrls() {
    assertThatThrownBy(
            () -> new ExternalEvents(new UnconnectedCluster(URLS), WORKLOAD, List.of("a")))
        .hasMessageContaining("1 values for 3 server events");
    assertThatThrownBy(
            () ->
                new ExternalEvents(new UnconnectedCluster(URLS), WORKLOAD, List.of("a", "b", "c")))
        .hasMessageContaining("\"c\"");
  }
}
