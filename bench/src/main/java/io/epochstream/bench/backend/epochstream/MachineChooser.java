package io.epochstream.bench.backend.epochstream;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochstream.bench.workload.TimedEvent;
import io.epochstream.bench.workload.Workload;
import io.epochstream.testkit.cluster.NodeProcess;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/** Resolves the {@code target} of server events. Thread-safe. */
final class MachineChooser {
  private static final long LOAD_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Workload workload;
  private final List<NodeProcess> nodes;
  private final List<String> machines;
  private final NodeApi api;
  private final Map<URI, Long> appendTotals = new HashMap<>();
  private final ArrayDeque<LoadSample> recentLoad = new ArrayDeque<>();
  private final Map<Integer, List<String>> machinesByEventIndex = new HashMap<>();

  private record LoadSample(long nanos, String machine, long appendCount) {}

  MachineChooser(Workload workload, List<NodeProcess> nodes, List<String> machines, NodeApi api) {
    this.workload = workload;
    this.nodes = nodes;
    this.machines = machines;
    this.api = api;
  }

  /**
   * Reads how many records clients have appended through each node. Call it about once a second.
   */
  void sampleLoad() {
    addLoad(api.fetchJson(nodes.stream().map(NodeProcess::getUrl).toList(), NodeApi.STATUS_PATH));
  }

  synchronized List<String> chooseMachines(TimedEvent event) {
    return chooseMachines(workload.events().indexOf(event));
  }

  private List<String> chooseMachines(int eventIndex) {
    List<String> chosen = machinesByEventIndex.get(eventIndex);
    if (chosen == null) {
      chosen =
          switch (workload.events().get(eventIndex).target()) {
            case ALL -> machines;
            case RANDOM ->
                List.of(
                    machines.get(
                        new SplittableRandom(workload.seed() + eventIndex)
                            .nextInt(machines.size())));
            case BUSIEST ->
                List.of(
                    Collections.max(machines, Comparator.comparingLong(this::countRecentAppends)));
            case SAME -> chooseMachines(eventIndex - 1);
          };
      machinesByEventIndex.put(eventIndex, chosen);
    }
    return chosen;
  }

  private long countRecentAppends(String machine) {
    return recentLoad.stream()
        .filter(sample -> sample.machine.equals(machine))
        .mapToLong(LoadSample::appendCount)
        .sum();
  }

  private synchronized void addLoad(Map<URI, JsonNode> statuses) {
    long nowNanos = System.nanoTime();
    for (NodeProcess node : nodes) {
      JsonNode status = statuses.get(node.getUrl());
      if (status != null) {
        long total = status.required("receivedAppendCount").asLong();
        Long previous = appendTotals.put(node.getUrl(), total);
        // A restart resets the total.
        long appendCount = previous == null || previous > total ? total : total - previous;
        recentLoad.add(new LoadSample(nowNanos, node.getInfo().machine(), appendCount));
      }
    }
    recentLoad.removeIf(sample -> nowNanos - sample.nanos >= LOAD_PERIOD_NANOS);
  }
}
