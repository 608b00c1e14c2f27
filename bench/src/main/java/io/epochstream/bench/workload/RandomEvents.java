package io.epochstream.bench.workload;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.epochstream.bench.workload.TimedEvent.Kind;
import java.util.ArrayList;
import java.util.List;

/**
 * Draws episodes. Each is one machine's outage and up to three other events that start during it or
 * just before it. No kind occurs twice in a workload.
 */
final class RandomEvents {
  private static final int EPISODE_SECONDS = 50;

  private final Draws draws;
  private final ArrayNode events;
  private final List<Kind> unusedKinds = new ArrayList<>(List.of(Kind.values()));

  RandomEvents(Draws draws, ArrayNode events) {
    this.draws = draws;
    this.events = events;
  }

  void addEpisodes(int durationSeconds) {
    List<ObjectNode> outages = new ArrayList<>();
    for (int start = 0; start < durationSeconds; start += EPISODE_SECONDS) {
      Kind kind = draws.drawElement(unusedKinds.stream().filter(Kind::isOutage).toList());
      outages.add(addEvent(kind, start + draws.drawUniform(5, 15)));
    }
    for (ObjectNode outage : outages) {
      for (int remaining = draws.drawUniform(1, 3); remaining > 0; remaining--) {
        int delaySeconds = draws.drawUniform(-2, outage.path("for_s").asInt() - 1);
        addEvent(draws.drawElement(unusedKinds), outage.path("at_s").asInt() + delaySeconds);
      }
    }
  }

  private ObjectNode addEvent(Kind kind, int atSeconds) {
    unusedKinds.remove(kind);
    ObjectNode event = events.addObject();
    event
        .put("kind", kind.getTomlName())
        .put("at_s", atSeconds)
        .put("for_s", draws.drawCount(3, 15));
    if (kind.acceptsKey("target")) {
      event.put("target", draws.drawElement(List.of("busiest", "random")));
    }
    switch (kind) {
      case WORKER_LOSS -> event.put("share", draws.drawLogUniform(0.1, 0.8)).put("spread_s", 2);
      case WORKER_PAUSE, ATTEMPT_FAILURES -> event.put("share", draws.drawLogUniform(0.05, 0.3));
      case LOAD_BURST -> event.put("factor", draws.drawLogUniform(1.2, 2));
      case READER_DISCONNECT ->
          event
              .put("share", draws.drawLogUniform(0.05, 0.5))
              .put("spread_s", draws.drawUniform(1, 5))
              .put("from_start_share", 0.25);
      case SERVER_CPU_CONTENTION -> event.put("factor", draws.drawCount(2, 16));
      case SERVER_SLOW_DISK -> event.put("fsync_delay_ms", draws.drawCount(5, 50));
      case SERVER_PARTITION ->
          event.put("direction", draws.drawElement(List.of("both", "outbound")));
      case SERVER_CLOCK_STEP ->
          event.put("offset_ms", draws.drawElement(List.of(-1, 1)) * draws.drawCount(100, 60_000));
      case SERVER_ADD -> event.put("share", draws.drawLogUniform(0.1, 0.3));
      case SERVER_ROLLING_RESTART -> event.put("for_s", draws.drawUniform(20, 30));
      default -> {}
    }
    return event;
  }
}
