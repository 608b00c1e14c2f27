package io.epochstream.bench.workload;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;

/**
 * Draws a workload from a base workload and a seed. The result has 70% of the base's load on the
 * same cores, of which a part is short attempts. Hot streams and long histories come on top, and
 * {@link RandomEvents} replace the base's events.
 */
public final class RandomWorkload {
  private static final double LOAD_SHARE = 0.7;
  private static final int DURATION_SECONDS = 100;
  private static final int WINDOW_P99_MS = 500;

  /** A short attempt has about two appends, and also an open, a prepare and a commit. */
  private static final double REQUESTS_PER_SHORT_APPEND = 2.5;

  private final ObjectNode root;
  private final Draws draws;

  private RandomWorkload(ObjectNode root, long seed) {
    this.root = root;
    draws = new Draws(seed);
  }

  /** Returns the text of a workload file that depends on no other file. */
  public static String drawToml(Path baseFile, long seed) throws JsonProcessingException {
    Workload base = WorkloadParser.parseFile(baseFile, new WorkloadOverrides(1.0, null, null, 1));
    RandomWorkload workload =
        new RandomWorkload(WorkloadParser.readWithDefaults(baseFile, new HashSet<>()), seed);
    workload.replaceLimits(base.name() + "-seed-" + seed, seed);
    double shortShare = workload.draws.drawLogUniform(0.02, 0.25);
    workload.scaleBaseGroups(1 - shortShare);
    workload.addShortAttempts(
        base.getAppendsPerSecond() * LOAD_SHARE * shortShare / REQUESTS_PER_SHORT_APPEND);
    workload.addHotStreams();
    workload.addLongHistories();
    new RandomEvents(workload.draws, workload.root.putArray("events"))
        .addEpisodes(DURATION_SECONDS);
    return workload.formatToml();
  }

  private void replaceLimits(String name, long seed) {
    root.put("name", name).put("seed", seed).put("duration_s", DURATION_SECONDS);
    root.withObjectProperty("pass")
        .retain("server_cores")
        .put("majority_window_p99_ms", WINDOW_P99_MS);
  }

  private void scaleBaseGroups(double rateShare) {
    for (JsonNode group : root.path("producers")) {
      double rate = group.path("appends_per_s").asDouble() * LOAD_SHARE * rateShare;
      ((ObjectNode) group).put("appends_per_s", Math.round(rate));
    }
    for (JsonNode group : root.path("readers")) {
      ((ObjectNode) group)
          .put("count", Math.round(group.path("count").asDouble() * LOAD_SHARE))
          .remove("steady_p99_ms");
    }
  }

  private void addShortAttempts(double appendsPerSecond) {
    int streamCount = (int) Math.max(10, appendsPerSecond);
    ObjectNode producers =
        addProducers("drawn-short-attempts", streamCount, Math.round(appendsPerSecond));
    producers.put("zipf_s", draws.drawLogUniform(0.2, 1.1));
    putDistribution(producers, "records_per_attempt", 1, 2, 3, 4, 5);
    addReaders(producers, "committed", streamCount / 10, /* sessionSeconds= */ 240);
  }

  private void addHotStreams() {
    ObjectNode producers =
        addProducers("drawn-hot-streams", draws.drawCount(2, 20), draws.drawCount(100, 1000));
    producers.put("fixed", true).put("zipf_s", 1).put("parallel_steps", 64);
    putDistribution(producers, "records_per_attempt", 2, 20, 40, 80, 200);
    addReaders(producers, "committed", draws.drawCount(20, 400), /* sessionSeconds= */ 240);
    addReaders(producers, "provisional", draws.drawCount(10, 100), /* sessionSeconds= */ 240);
  }

  private void addLongHistories() {
    ObjectNode producers = addProducers("drawn-long-histories", draws.drawCount(20, 100), 100);
    producers.put("fixed", true);
    putDistribution(producers, "records_per_attempt", 2, 20, 40, 80, 200);
    int median = draws.drawCount(500, 5000);
    putDistribution(
        producers, "preload_records", median / 2, median, 2 * median, 4 * median, 8 * median);
    addReaders(producers, "committed", draws.drawCount(10, 100), /* sessionSeconds= */ 5)
        .put("zipf_s", 0.1)
        .put("from_start_share", 1);
  }

  private ObjectNode addProducers(String name, int streamCount, long appendsPerSecond) {
    root.put("open_streams", root.path("open_streams").asLong() + streamCount);
    ObjectNode group = root.withArrayProperty("producers").addObject();
    group
        .put("name", name)
        .put("active_streams", streamCount)
        .put("appends_per_s", appendsPerSecond);
    putDistribution(group, "record_gap_ms", 4, 18, 35, 120, 800);
    putDistribution(group, "record_bytes", 60, 160, 340, 900, 16_000);
    return group;
  }

  private ObjectNode addReaders(ObjectNode producers, String mode, int count, int sessionSeconds) {
    String target = producers.path("name").asText();
    ObjectNode group = root.withArrayProperty("readers").addObject();
    group.put("name", target + "-" + mode).put("target", target).put("mode", mode);
    group.put("fixed", producers.path("fixed").asBoolean()).put("count", count);
    putDistribution(
        group,
        "session_s",
        1,
        sessionSeconds,
        2 * sessionSeconds,
        4 * sessionSeconds,
        8 * sessionSeconds);
    return group;
  }

  private static void putDistribution(
      ObjectNode table, String key, int min, int p50, int p90, int p99, int max) {
    table
        .putObject(key)
        .put("min", min)
        .put("p50", p50)
        .put("p90", p90)
        .put("p99", p99)
        .put("max", max);
  }

  /** Jackson would write each array of tables on one line. */
  private String formatToml() throws JsonProcessingException {
    List<String> arrayKeys = List.of("producers", "readers", "events");
    TomlMapper mapper = new TomlMapper();
    StringBuilder text =
        new StringBuilder(mapper.writeValueAsString(root.deepCopy().remove(arrayKeys)));
    for (String key : arrayKeys) {
      for (JsonNode table : root.path(key)) {
        text.append("\n[[").append(key).append("]]\n").append(mapper.writeValueAsString(table));
      }
    }
    return text.toString();
  }
}
