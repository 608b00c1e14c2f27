package io.epochstream.gateway.http.events;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.primitives.Ints;
import io.epochstream.client.tail.AttemptKey;
import io.epochstream.client.tail.HeldRecords;
import io.epochstream.gateway.http.request.JsonBody;
import io.epochstream.gateway.http.request.JsonFields;
import io.epochstream.gateway.http.request.RefusalException;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Epoch;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * How many provisional records of each attempt a reader holds. It is JSON in the parameter {@code
 * provisional}, and the same JSON in base64url behind the {@link #ID_SEPARATOR} of an event id.
 */
final class ProvisionalPosition {
  static final char ID_SEPARATOR = '*';

  /** Proxies limit the size of a request's head. A longer position is omitted from an id. */
  private static final int MAX_ID_BYTES = 3 << 10;

  private static final List<String> FIELD_NAMES =
      List.of("stream", "producer", "epoch", "recordCount", "rollbackCount");

  private final Map<String, Map<AttemptKey, HeldRecords>> countsByStream = new HashMap<>();
  private final Set<String> unknownStreams = new HashSet<>();

  static ProvisionalPosition parseJson(byte[] json, LongConsumer reservation) {
    ProvisionalPosition position = new ProvisionalPosition();
    for (JsonFields fields : JsonBody.parseObjects(json, FIELD_NAMES, reservation)) {
      position
          .countsByStream
          .computeIfAbsent(fields.getString("stream"), stream -> new LinkedHashMap<>())
          .putAll(parseCounts(List.of(fields)));
    }
    return position;
  }

  static Map<AttemptKey, HeldRecords> parseCounts(List<JsonFields> attempts) {
    Map<AttemptKey, HeldRecords> counts = new LinkedHashMap<>();
    for (JsonFields fields : attempts) {
      List<Long> epoch = fields.getIntegers("epoch");
      long recordCount = fields.getInteger("recordCount");
      if (epoch.size() != 3 || recordCount == 0) {
        throw RefusalException.invalidRequest(
            "provisional has epoch %s and recordCount %d, expected 3 components and at least 1",
            epoch, recordCount);
      }
      counts.put(
          new AttemptKey(
              fields.getString("producer", AttemptId.DEFAULT_PRODUCER),
              new Epoch(epoch.get(0), epoch.get(1), epoch.get(2))),
          new HeldRecords(recordCount, Ints.saturatedCast(fields.getInteger("rollbackCount", 0))));
    }
    return counts;
  }

  static ProvisionalPosition parseIdSuffix(String suffix, LongConsumer reservation) {
    try {
      return parseJson(Base64.getUrlDecoder().decode(suffix), reservation);
    } catch (IllegalArgumentException e) {
      throw RefusalException.invalidRequest(
          "Last-Event-ID has the malformed provisional position \"%s\"", suffix);
    }
  }

  Map<AttemptKey, HeldRecords> getCounts(String stream) {
    return countsByStream.getOrDefault(stream, Map.of());
  }

  /** A null {@code counts} means that the reader may hold any records of {@code stream}. */
  void setCounts(String stream, @Nullable Map<AttemptKey, HeldRecords> counts) {
    if (counts == null) {
      unknownStreams.add(stream);
    } else {
      unknownStreams.remove(stream);
      countsByStream.put(stream, counts);
    }
  }

  /** Returns the separator and the position, or "" if it is unknown or too long for an id. */
  String formatIdSuffix() {
    if (!unknownStreams.isEmpty()
        || countsByStream.values().stream().mapToInt(Map::size).sum() > MAX_ID_BYTES / 64) {
      return "";
    }
    ArrayNode array = JsonNodeFactory.instance.arrayNode();
    countsByStream.forEach(
        (stream, counts) ->
            counts.forEach((key, count) -> addAttempt(array.addObject(), stream, key, count)));
    String text =
        Base64.getUrlEncoder().withoutPadding().encodeToString(array.toString().getBytes(UTF_8));
    return text.length() > MAX_ID_BYTES ? "" : ID_SEPARATOR + text;
  }

  private static void addAttempt(
      ObjectNode entry, String stream, AttemptKey key, HeldRecords held) {
    Epoch epoch = key.epoch();
    entry
        .put("stream", stream)
        .put("producer", key.producer())
        .put("recordCount", held.recordCount());
    if (held.rollbackCount() > 0) {
      entry.put("rollbackCount", held.rollbackCount());
    }
    entry.putArray("epoch").add(epoch.run()).add(epoch.task()).add(epoch.attempt());
  }
}
