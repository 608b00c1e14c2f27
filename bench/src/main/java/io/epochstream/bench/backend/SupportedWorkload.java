package io.epochstream.bench.backend;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.epochstream.bench.measure.Json;
import io.epochstream.bench.workload.TimedEvent;
import io.epochstream.bench.workload.Workload;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The part of a workload that a target can run. Server events stay in it, because the {@link
 * Deployment} decides on those.
 *
 * @param unsupported the keys and events that were removed. A run with any cannot pass.
 */
public record SupportedWorkload(Workload workload, List<String> unsupported) {
  public static SupportedWorkload of(Workload workload, Target target) {
    Set<String> unsupported = new LinkedHashSet<>();
    List<TimedEvent> events = new ArrayList<>();
    for (TimedEvent event : workload.events()) {
      if (target.getFeatures().containsAll(getRequiredFeatures(event.kind()))) {
        events.add(event);
      } else if (workload.getMeasuredEvents().contains(event)) {
        unsupported.add(event.kind().getTomlName());
      }
    }
    ObjectNode tree = Json.MAPPER.valueToTree(workload);
    tree.set("events", Json.MAPPER.valueToTree(events));
    for (Feature feature : Feature.values()) {
      if (target.getFeatures().contains(feature)) {
        continue;
      }
      for (JsonNode table : tree.findParents(feature.componentName)) {
        if (!table.get(feature.componentName).asText().equals(feature.disabledValue)) {
          ((ObjectNode) table).put(feature.componentName, feature.disabledValue);
          unsupported.add(feature.tomlName);
        }
      }
    }
    return new SupportedWorkload(
        Json.MAPPER.convertValue(tree, Workload.class), List.copyOf(unsupported));
  }

  private static Set<Feature> getRequiredFeatures(TimedEvent.Kind kind) {
    return switch (kind) {
      case WORKER_LOSS -> Set.of(Feature.ATTEMPT_FAILURES, Feature.LOST_OUTCOMES);
      case WORKER_PAUSE -> Set.of(Feature.ZOMBIES);
      case ATTEMPT_FAILURES -> Set.of(Feature.ATTEMPT_FAILURES);
      case READER_DISCONNECT -> Set.of(Feature.RECONNECTS, Feature.READS_FROM_START);
      default -> Set.of();
    };
  }
}
