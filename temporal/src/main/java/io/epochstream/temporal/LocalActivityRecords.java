package io.epochstream.temporal;

import com.fasterxml.jackson.databind.JsonNode;
import io.temporal.api.command.v1.RecordMarkerCommandAttributes;
import io.temporal.common.converter.DefaultDataConverter;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The output of each attempt of one local activity invocation. Thread-safe. */
final class LocalActivityRecords {
  record Attempt(String activityId, int attemptNumber) {
    /**
     * Returns the attempt whose result {@code marker} records, if it is a local activity's success.
     */
    static Optional<Attempt> fromMarker(RecordMarkerCommandAttributes marker) {
      if (!marker.getMarkerName().equals("LocalActivity") || marker.hasFailure()) {
        return Optional.empty();
      }
      return Optional.of(
          new Attempt(
              readDetail(marker, "activityId").asText(),
              readDetail(marker, "meta").required("atpt").asInt()));
    }

    private static JsonNode readDetail(RecordMarkerCommandAttributes marker, String key) {
      return DefaultDataConverter.STANDARD_INSTANCE.fromPayload(
          marker.getDetailsOrThrow(key).getPayloads(0), JsonNode.class, JsonNode.class);
    }
  }

  private final Map<Attempt, RecordBuffer> buffers = new ConcurrentHashMap<>();

  /** Stores the output of an attempt that returned. It may have timed out before that. */
  void addAttempt(Attempt attempt, RecordBuffer buffer) {
    buffers.put(attempt, buffer);
  }

  List<byte[]> getRecords(Set<Attempt> recordedAttempts) {
    return buffers.entrySet().stream()
        .filter(entry -> recordedAttempts.contains(entry.getKey()))
        .flatMap(entry -> entry.getValue().getRecords().stream())
        .toList();
  }
}
