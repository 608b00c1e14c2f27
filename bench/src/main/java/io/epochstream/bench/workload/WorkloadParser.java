package io.epochstream.bench.workload;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import com.google.common.primitives.Ints;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads workload files. docs/workloads.md describes the format. */
public final class WorkloadParser {
  private static final int SCHEMA_VERSION = 1;
  private static final double MAX_RETENTION_SECONDS = 2e9;
  private static final double MAX_BUSY_PROCESSES_PER_CPU = 64;
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  private WorkloadParser() {}

  /**
   * Reads {@code file} and the files that it extends, then applies {@code overrides} and the scale.
   *
   * @throws WorkloadException naming the file and the key, if the workload is invalid
   */
  public static Workload parseFile(Path file, WorkloadOverrides overrides) {
    ObjectNode root = readWithDefaults(file, new HashSet<>());
    putIfPresent(root, "scale", overrides.scale());
    putIfPresent(root, "warmup_s", overrides.warmupSeconds());
    putIfPresent(root, "duration_s", overrides.durationSeconds());
    try {
      checkReferences(TomlTable.mapTable(root, "", table -> mapWorkload(table, 1, 1)), root);
      double scale = root.path("scale").asDouble(1);
      return TomlTable.mapTable(
          root, "", table -> mapWorkload(table, scale, overrides.rateFactor()));
    } catch (WorkloadException e) {
      throw new WorkloadException(file + ": " + e.getMessage(), e);
    }
  }

  private static void putIfPresent(ObjectNode root, String key, @Nullable Double value) {
    if (value != null) {
      root.put(key, value);
    }
  }

  static ObjectNode readWithDefaults(Path file, Set<Path> visitedFiles) {
    ObjectNode root;
    try {
      if (!visitedFiles.add(file.toRealPath())) {
        throw new WorkloadException(file + ": extends forms a cycle");
      }
      String text = Files.readString(file);
      root =
          new TomlMapper()
              .readValue(
                  text.substring(text.startsWith(BYTE_ORDER_MARK) ? 1 : 0), ObjectNode.class);
    } catch (NoSuchFileException e) {
      throw new WorkloadException(file + ": no such file", e);
    } catch (CharacterCodingException e) {
      throw new WorkloadException(file + ": not UTF-8 text", e);
    } catch (JacksonException e) {
      String line = e.getLocation() == null ? "" : ":" + e.getLocation().getLineNr();
      throw new WorkloadException(file + line + ": invalid TOML: " + e.getOriginalMessage(), e);
    } catch (IOException e) {
      throw new WorkloadException(file + ": cannot read the file: " + e.getMessage(), e);
    }
    JsonNode parent = root.remove("extends");
    if (parent == null) {
      return root;
    }
    if (!parent.isTextual()) {
      throw new WorkloadException(file + ": extends must be a path, but is " + parent);
    }
    ObjectNode merged = readWithDefaults(file.resolveSibling(parent.asText()), visitedFiles);
    for (Map.Entry<String, JsonNode> entry : root.properties()) {
      if (merged.get(entry.getKey()) instanceof ObjectNode defaults
          && entry.getValue() instanceof ObjectNode table) {
        defaults.setAll(table);
      } else {
        merged.set(entry.getKey(), entry.getValue());
      }
    }
    return merged;
  }

  private static Workload mapWorkload(TomlTable table, double scale, double rateFactor) {
    table.requireKeys(
        "schema", "name", "seed", "duration_s", "workflows", "open_streams", "producers");
    if (table.getCount("schema", SCHEMA_VERSION) != SCHEMA_VERSION) {
      throw table.createError("schema", String.valueOf(SCHEMA_VERSION));
    }
    List<ProducerGroup> unscaled = table.getTables("producers", WorkloadParser::mapProducers);
    List<ProducerGroup> producers =
        unscaled.stream().map(group -> group.applyScale(scale, scale * rateFactor)).toList();
    int openStreams = table.getCount("open_streams", 1);
    // Fixed groups and rounding must not use up the idle streams that the file provides.
    long minOpenStreams = countStreams(producers) + (openStreams > countStreams(unscaled) ? 1 : 0);
    return new Workload(
        table.getString("name"),
        table.getLong("seed"),
        table.getPositiveNumber("scale", 1),
        table.getPositiveNumber("local_scale", 1),
        table.getNumber("warmup_s"),
        table.getPositiveNumber("duration_s", 1),
        Workload.scaleCount(table.getCount("workflows", 1), scale),
        Ints.saturatedCast(Math.max(minOpenStreams, Workload.scaleCount(openStreams, scale))),
        table.getNumber("retention_s", 0, MAX_RETENTION_SECONDS, MAX_RETENTION_SECONDS),
        table.getFraction("payload_random_share"),
        table.getTable("engine", WorkloadParser::mapEngine).applyScale(scale),
        producers,
        table.getTables("readers", readers -> mapReaders(readers).applyScale(scale)),
        table.getTables("events", WorkloadParser::mapEvent).stream()
            .sorted(Comparator.comparingDouble(TimedEvent::atSeconds))
            .toList(),
        table.getTable("pass", WorkloadParser::mapLimits).applyScale(scale));
  }

  private static long countStreams(List<ProducerGroup> groups) {
    return groups.stream().mapToLong(ProducerGroup::activeStreams).sum();
  }

  private static EngineParameters mapEngine(TomlTable table) {
    table.requireKeys("workers", "task_timeout_ms", "retry_backoff_ms");
    return new EngineParameters(
        table.getCount("workers", 1),
        table.getPositiveNumber("task_timeout_ms", 1),
        table.getNumber("retry_backoff_ms"),
        table.getFraction("attempt_failure_rate"),
        table.getFraction("lost_outcome_rate"),
        table.getFraction("zombie_rate"),
        table.getDistribution("zombie_pause_ms", 0),
        table.getFraction("terminate_rate"),
        table.getFraction("duplicate_append_rate"),
        table.getFraction("replay_rate"));
  }

  private static ProducerGroup mapProducers(TomlTable table) {
    table.requireKeys(
        "name",
        "active_streams",
        "appends_per_s",
        "records_per_attempt",
        "record_gap_ms",
        "record_bytes");
    Distribution recordsPerAttempt = table.getDistribution("records_per_attempt", 1);
    if (recordsPerAttempt.getRoundedMean() == 0) {
      throw table.createError("records_per_attempt", "a distribution with a max of at least 1");
    }
    return new ProducerGroup(
        table.getString("name"),
        table.getBoolean("fixed"),
        table.getCount("active_streams", 1),
        table.getNumber("appends_per_s"),
        table.getNumber("zipf_s", 0, 16, 0),
        table.getFraction("idle_wake_rate"),
        table.getCount("parallel_steps", 1),
        recordsPerAttempt,
        table.getDistribution("record_gap_ms", 0),
        table.getDistribution("record_bytes", 0),
        table.getDistribution("complete_delay_ms", 0),
        table.getDistribution("think_ms", 0),
        table.getFraction("continue_as_new_rate"),
        table.getFraction("close_rate"),
        table.getDistribution("preload_records", 1));
  }

  private static ReaderGroup mapReaders(TomlTable table) {
    table.requireKeys("name", "count", "target", "mode", "session_s");
    return new ReaderGroup(
        table.getString("name"),
        table.getBoolean("fixed"),
        table.getCount("count", 0),
        table.getString("target"),
        table.getNumber("zipf_s", 0, 16, 0),
        table.getEnum("mode", ReaderGroup.Mode.values()),
        table.getDistribution("session_s", 0),
        table.getFraction("from_start_share"),
        table.getNumber("reconnect_mean_s"),
        table.getDistribution("reconnect_delay_ms", 0),
        table.getFraction("half_open_share"),
        table.getNumber("read_bytes_per_s"),
        table.getNumber("steady_p99_ms"));
  }

  private static TimedEvent mapEvent(TomlTable table) {
    if (table.getString("kind").isEmpty()) {
      throw table.createError("kind", "the name of an event");
    }
    TimedEvent.Kind kind = table.getEnum("kind", TimedEvent.Kind.values());
    table.requireKeys("at_s");
    Stream.of("share", "factor", "target", "fsync_delay_ms", "direction", "offset_ms")
        .filter(kind::acceptsKey)
        .forEach(table::requireKeys);
    return new TimedEvent(
        kind,
        table.getNumber("at_s"),
        table.getNumber("for_s"),
        table.getNumber("grace_s"),
        kind.acceptsKey("share")
            ? table.getNumber("share", 0, kind == TimedEvent.Kind.SERVER_ADD ? 1000 : 1, 0)
            : 0,
        kind.acceptsKey("spread_s") ? table.getNumber("spread_s") : 0,
        kind.acceptsKey("factor") ? getFactor(table, kind) : 0,
        kind.acceptsKey("from_start_share") ? table.getFraction("from_start_share") : 0,
        kind.acceptsKey("target")
            ? table.getEnum("target", TimedEvent.MachineSelector.values())
            : TimedEvent.MachineSelector.SAME,
        kind.acceptsKey("fsync_delay_ms") ? table.getNumber("fsync_delay_ms") : 0,
        kind.acceptsKey("direction")
            ? table.getEnum("direction", TimedEvent.Direction.values())
            : TimedEvent.Direction.BOTH,
        kind.acceptsKey("offset_ms") ? table.getLong("offset_ms") : 0);
  }

  private static double getFactor(TomlTable table, TimedEvent.Kind kind) {
    return kind == TimedEvent.Kind.SERVER_CPU_CONTENTION
        ? table.getNumber("factor", 0, MAX_BUSY_PROCESSES_PER_CPU, 0)
        : table.getNumber("factor");
  }

  private static PassLimits mapLimits(TomlTable table) {
    return new PassLimits(
        table.getNumber("server_cores"),
        table.getNumber("window_p99_ms"),
        table.getNumber("majority_window_p99_ms"),
        table.getNumber("append_ack_p99_ms"),
        table.getNumber("provisional_p99_ms"),
        table.getNumber("withdraw_p99_ms"),
        table.getNumber("unreported_outcome_max_ms"),
        table.getNumber("catch_up_p99_ms"),
        table.getNumber("reader_failover_p99_ms"),
        table.getFraction("min_goodput_share"),
        table.getNumber("max_memory_growth"),
        table.getNumber("max_disk_growth"));
  }

  /** Checks the rules that span several tables, on the unscaled {@code workload}. */
  private static void checkReferences(Workload workload, ObjectNode root) {
    if (countStreams(workload.producers()) > root.path("open_streams").asLong()) {
      throw new WorkloadException(
          "active_streams add up to %d, more than open_streams = %s"
              .formatted(countStreams(workload.producers()), root.path("open_streams")));
    }
    Set<String> targets =
        new LinkedHashSet<>(List.of(ReaderGroup.IDLE_TARGET, ReaderGroup.CLOSED_TARGET));
    for (ProducerGroup group : workload.producers()) {
      if (!targets.add(group.name())) {
        throw new WorkloadException(
            "producers name \"%s\" is repeated or reserved".formatted(group.name()));
      }
    }
    if (workload.getIdleStreamCount() == 0) {
      targets.remove(ReaderGroup.IDLE_TARGET);
    }
    Optional<TimedEvent> firstTargeted =
        workload.events().stream().filter(event -> event.kind().acceptsKey("target")).findFirst();
    if (firstTargeted.isPresent()
        && firstTargeted.get().target() == TimedEvent.MachineSelector.SAME) {
      throw new WorkloadException("target \"same\" needs an earlier event with a target");
    }
    Set<String> readerNames = new HashSet<>();
    for (ReaderGroup group : workload.readers()) {
      if (!readerNames.add(group.name())) {
        throw new WorkloadException("readers name \"%s\" is repeated".formatted(group.name()));
      }
      if (!targets.contains(group.target())) {
        throw new WorkloadException(
            "target \"%s\" of readers \"%s\" has no streams; expected one of %s"
                .formatted(group.target(), group.name(), targets));
      }
    }
  }
}
