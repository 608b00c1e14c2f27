package io.epochstream.temporal;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.epochstream.resolver.temporal.format.TaskPosition;
import io.temporal.activity.Activity;
import io.temporal.api.common.v1.Payload;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.Map;
import java.util.Optional;
import java.util.zip.Deflater;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/** Keeps an attempt's records in its heartbeat details, because a retry starts without records. */
final class HeartbeatCheckpoints {
  private static final String VERSION_FIELD = "epochstreamCheckpoint";

  private static final int MAX_BYTES = 1 << 20;

  /**
   * Temporal terminates a workflow whose state exceeds 8 MiB. The n-th oldest of its pending
   * activities had at least n - 1 concurrent ones, so 2,000 shares of this size add up to under 6
   * MiB in base64.
   */
  private static final int COMPRESSED_BUDGET_BYTES = 1 << 19;

  private final ObjectMapper objectMapper;
  private final Map<String, Payload> header;

  HeartbeatCheckpoints(ObjectMapper objectMapper, Map<String, Payload> header) {
    this.objectMapper = objectMapper;
    this.header = header;
  }

  static boolean isCheckpoint(@Nullable Object details) {
    return details instanceof Map<?, ?> fields
        && fields.keySet().stream().anyMatch(VERSION_FIELD::equals);
  }

  <T> Optional<T> restoreCheckpoint(ActivityRecords.Scope scope, Class<T> progressType) {
    scope.startRetainingRecords();
    Object details = Activity.getExecutionContext().getHeartbeatDetails(Object.class).orElse(null);
    // A TypeScript or Python attempt can save a null progress, after which they restart too.
    if (!(details instanceof Map<?, ?> fields)
        || !isCheckpoint(fields)
        || fields.get("progress") == null) {
      return Optional.empty();
    }
    T progress = decodeProgress(fields, progressType);
    byte[] lines =
        decompress(Base64.getDecoder().decode((String) requireNonNull(fields.get("records"))));
    new String(lines, UTF_8).lines().forEach(line -> scope.writeJson(line.getBytes(UTF_8)));
    return Optional.of(progress);
  }

  /** The SDK's converter rounds the decimal numbers in {@code progress}, but not those in text. */
  private <T> T decodeProgress(Map<?, ?> fields, Class<T> progressType) {
    try {
      return fields.get("progressJson") instanceof String json
          ? objectMapper.readValue(json, progressType)
          : objectMapper.convertValue(fields.get("progress"), progressType);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException("the checkpoint's progress is not a " + progressType, e);
    }
  }

  private String encodeProgress(Object progress) {
    try {
      return objectMapper.writeValueAsString(progress);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException("progress is not serializable as JSON", e);
    }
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
    byte[] compressed = compress(lines);
    int concurrentCount =
        TaskPosition.fromHeader(header).map(task -> task.listConcurrentTasks().size()).orElse(0);
    int maxBytes = COMPRESSED_BUDGET_BYTES / (concurrentCount + 1);
    checkState(
        compressed.length <= maxBytes,
        "the attempt's records have %s bytes compressed, but beside %s concurrent activities a"
            + " checkpoint holds at most %s; split the work into several activities, or run fewer"
            + " at a time",
        compressed.length,
        concurrentCount,
        maxBytes);
    Activity.getExecutionContext()
        .heartbeat(
            Map.of(
                VERSION_FIELD,
                1,
                "progress",
                objectMapper.convertValue(requireNonNull(progress, "progress"), Object.class),
                "progressJson",
                encodeProgress(progress),
                "records",
                Base64.getEncoder().encodeToString(compressed)));
  }

  private static byte[] compress(byte[] bytes) {
    Deflater deflater = new Deflater(Deflater.BEST_SPEED);
    try (InputStream input = new DeflaterInputStream(new ByteArrayInputStream(bytes), deflater)) {
      return input.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      deflater.end();
    }
  }

  private static byte[] decompress(byte[] bytes) {
    try (InputStream input = new InflaterInputStream(new ByteArrayInputStream(bytes))) {
      return input.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException("the checkpoint in the heartbeat details is damaged", e);
    }
  }
}
