package io.epochstream.temporal;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.temporal.activity.Activity;
import java.util.Base64;
import java.util.Map;
import java.util.Optional;

/** Keeps an attempt's records in its heartbeat details, because a retry starts without records. */
final class HeartbeatCheckpoints {
  private static final String VERSION_FIELD = "epochstreamCheckpoint";

  /** In base64, this stays below Temporal's default payload limit of 2 MiB. */
  private static final int MAX_BYTES = 1 << 20;

  private final ObjectMapper objectMapper;

  HeartbeatCheckpoints(ObjectMapper objectMapper) {
    this.objectMapper = objectMapper;
  }

  <T> Optional<T> restoreCheckpoint(ActivityRecords.Scope scope, Class<T> progressType) {
    scope.startRetainingRecords();
    Object details = Activity.getExecutionContext().getHeartbeatDetails(Object.class).orElse(null);
    if (!(details instanceof Map<?, ?> fields) || !fields.containsKey(VERSION_FIELD)) {
      return Optional.empty();
    }
    T progress = objectMapper.convertValue(fields.get("progress"), progressType);
    byte[] lines = Base64.getDecoder().decode((String) requireNonNull(fields.get("records")));
    new String(lines, UTF_8).lines().forEach(line -> scope.writeJson(line.getBytes(UTF_8)));
    return Optional.of(progress);
  }

  void saveCheckpoint(ActivityRecords.Scope scope, Object progress) {
    // In JSON text, a line break can only be whitespace.
    byte[] lines =
        scope.listSettledRecords().stream()
            .map(record -> new String(record, UTF_8).replace('\n', ' ').replace('\r', ' '))
            .collect(joining("\n"))
            .getBytes(UTF_8);
    checkState(
        lines.length <= MAX_BYTES,
        "the attempt's records have %s bytes, but a checkpoint holds at most %s;"
            + " split the work into several activities",
        lines.length,
        MAX_BYTES);
    Activity.getExecutionContext()
        .heartbeat(
            Map.of(
                VERSION_FIELD,
                1,
                "progress",
                objectMapper.convertValue(requireNonNull(progress, "progress"), Object.class),
                "records",
                Base64.getEncoder().encodeToString(lines)));
  }
}
