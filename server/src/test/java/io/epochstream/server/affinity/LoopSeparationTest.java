package io.epochstream.server.affinity;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoopSeparationTest {
  private final List<String> calls = new ArrayList<>();
  private final List<ThreadSample> threads = new ArrayList<>();
  private final LoopSeparation separation =
      new LoopSeparation((id, cpus) -> calls.add(threads.get((int) id).name() + " " + cpus));

  @Test
  void loopsAreSeparatedOnlyWhileTheNodeIsSaturated() throws Exception {
    addThreads("shard-1", "io-1", "log-0", "ZWorkerYoung#0");
    assertThat(runSample(1.2)).isEmpty();
    assertThat(runSample(1.5)).containsExactly("shard-1 [4]", "io-1 [7]", "log-0 [7]");
    assertThat(runSample(1.2)).isEmpty();

    addThreads("read-0");
    assertThat(runSample(1.5)).containsExactly("read-0 [4, 7]");

    addThreads("read-1");
    assertThat(runSample(1.0))
        .containsExactly("shard-1 [4, 7]", "io-1 [4, 7]", "log-0 [4, 7]", "read-1 [4, 7]");
    assertThat(runSample(1.0)).isEmpty();
  }

  private void addThreads(String... names) {
    for (String name : names) {
      threads.add(new ThreadSample(threads.size(), name, 0, 0));
    }
  }

  private List<String> runSample(double nodeCores) throws Exception {
    calls.clear();
    separation.adaptToLoad(nodeCores, threads, List.of(4, 7));
    return calls;
  }
}
