package io.epochstream.gateway.http.format;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import io.epochstream.gateway.http.request.TextValues;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.AttemptInfo;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamInfo;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.UncheckedIOException;
import java.util.List;

/** The JSON form of the cluster's responses. */
public final class JsonReplies {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final int MAX_DETAIL_LENGTH = 4096;

  private JsonReplies() {}

  public static ObjectNode createObject() {
    return MAPPER.createObjectNode();
  }

  public static byte[] serialize(Object value) {
    try {
      return MAPPER.writeValueAsBytes(value);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static ObjectNode createProblem(int status, Response.Refused refusal) {
    ObjectNode problem =
        createObject()
            .put("status", status)
            .put("title", HttpResponseStatus.valueOf(status).reasonPhrase())
            .put("code", refusal.code().name())
            .put("detail", Ascii.truncate(refusal.detail(), MAX_DETAIL_LENGTH, "..."));
    if (refusal.code() == ErrorCode.IN_DOUBT) {
      problem.set("prepared", describeAttempts(refusal.prepared()));
    }
    AttemptId next = refusal.next();
    if (next != null) {
      problem
          .put("next", next.stream())
          .put("producer", next.producer())
          .put("run", next.epoch().run());
    }
    StreamInfo stream = refusal.stream();
    if (stream != null) {
      problem.put("stream", stream.name());
      putOffsets(problem, stream);
    } else if (refusal.code() == ErrorCode.STREAM_REPLACED) {
      problem.put("earliestOffset", "-1");
    }
    return problem;
  }

  public static ArrayNode describeAttempts(List<AttemptInfo> attempts) {
    ArrayNode array = MAPPER.createArrayNode();
    for (AttemptInfo attempt : attempts) {
      AttemptId id = attempt.id();
      ObjectNode node = array.addObject().put("stream", id.stream()).put("producer", id.producer());
      node.putArray("epoch").add(id.epoch().run()).add(id.epoch().task()).add(id.epoch().attempt());
      node.put("writer", id.writer())
          .put("reference", attempt.reference())
          .put("state", attempt.prepared() ? "prepared" : "open")
          .put("startedAtMs", attempt.startedAtMs())
          .put("recordCount", attempt.recordCount())
          .put("idleMs", attempt.idleMs());
    }
    return array;
  }

  public static ObjectNode describeStream(StreamInfo stream) {
    ObjectNode node =
        createObject()
            .put("stream", stream.name())
            .put("incarnation", stream.incarnation())
            .put("contentType", stream.contentType())
            .put("closed", stream.closed())
            .put("endReason", stream.endReason())
            .put("reference", stream.reference())
            .put("undecidedAttemptCount", stream.undecidedAttemptCount())
            .put("idleMs", stream.idleMs());
    if (!stream.getGeneration().isEmpty()) {
      node.put("generation", stream.getGeneration());
    }
    if (stream.next() != null) {
      node.put("next", stream.next());
    }
    if (stream.expiry().ttlMs() != Expiry.UNSET) {
      node.put("ttlMs", stream.expiry().ttlMs());
    }
    if (stream.expiry().expiresAtMs() != Expiry.UNSET) {
      node.put("expiresAtMs", stream.expiry().expiresAtMs());
    }
    putOffsets(node, stream);
    return node;
  }

  private static void putOffsets(ObjectNode node, StreamInfo stream) {
    node.put("firstOffset", stream.firstOffset())
        .put("nextOffset", stream.nextOffset())
        .put("earliestOffset", TextValues.formatOffset(stream.incarnation(), stream.firstOffset()));
  }
}
