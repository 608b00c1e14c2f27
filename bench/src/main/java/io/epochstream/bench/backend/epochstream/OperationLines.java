package io.epochstream.bench.backend.epochstream;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.AttemptInfo;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.SequenceRanges;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Locale;

/** The JSON form of attempt commands and of their results, for streams of JSON records. */
final class OperationLines {
  private OperationLines() {}

  /** Returns the part of an attempt's appends that precedes the sequence. */
  static byte[] encodeAppendPrefix(AttemptId attempt) {
    String json =
        createOperation("append", attempt)
            .put("contentType", ContentKind.DEFAULT_CONTENT_TYPE)
            .toString();
    return (json.substring(0, json.length() - 1) + ",\"sequence\":").getBytes(UTF_8);
  }

  static byte[] encodeAppend(byte[] prefix, long sequence, List<RecordBatch> batches) {
    ByteArrayOutputStream output = new ByteArrayOutputStream(512);
    output.writeBytes(prefix);
    output.writeBytes((sequence + ",\"records\":[").getBytes(UTF_8));
    int firstRecordIndex = output.size();
    for (RecordBatch batch : batches) {
      batch.forEachRecord(
          (array, offset, length) -> {
            if (output.size() > firstRecordIndex) {
              output.write(',');
            }
            output.write(array, offset, length);
          });
    }
    output.write(']');
    output.write('}');
    return output.toByteArray();
  }

  /** {@code command} must not be an append. */
  static byte[] encodeCommand(Command.AttemptCommand command) {
    String name = command.getClass().getSimpleName().toLowerCase(Locale.ROOT);
    ObjectNode operation = createOperation(name, command.attempt());
    if (command instanceof Command.Open open) {
      operation
          .put("startedAtMs", open.startedAtMs())
          .put("timeoutMs", open.timeoutMs())
          .put("contentType", open.contentType())
          .put("reference", open.reference())
          .put("seed", open.seed().name().toLowerCase(Locale.ROOT).replace('_', '-'))
          .put("chainStartedAtMs", open.chainStartedAtMs());
      open.concurrentTasks().forEach(operation.putArray("concurrentTasks")::add);
    } else if (command instanceof Command.Prepare prepare) {
      operation
          .put("recordCount", prepare.recordCount())
          .put("close", prepare.close())
          .put("ordered", prepare.ordered());
    } else if (command instanceof Command.Abort abort) {
      operation.put("startedAtMs", abort.startedAtMs()).put("contentType", abort.contentType());
    } else if (command instanceof Command.Rollback rollback) {
      ArrayNode bounds = operation.put("sequence", rollback.sequence()).putArray("sequences");
      SequenceRanges.Cursor range = rollback.sequences().createCursor();
      for (; range.hasRange(); range.advance()) {
        bounds.add(range.getFromSequence()).add(range.getToSequence());
      }
    }
    return operation.toString().getBytes(UTF_8);
  }

  private static ObjectNode createOperation(String name, AttemptId attempt) {
    ObjectNode operation =
        JsonNodeFactory.instance
            .objectNode()
            .put("op", name)
            .put("stream", attempt.stream())
            .put("producer", attempt.producer());
    Epoch epoch = attempt.epoch();
    operation.putArray("epoch").add(epoch.run()).add(epoch.task()).add(epoch.attempt());
    return operation.put("writer", attempt.writer());
  }

  static Response decodeResult(Command.AttemptCommand command, JsonNode result) {
    if (result.get("status").asInt() != 200) {
      return decodeRefusal(result);
    } else if (command instanceof Command.Append append) {
      return new Response.Appended(append.sequence() + append.records().getRecordCount());
    } else if (command instanceof Command.Rollback rollback) {
      return new Response.Appended(rollback.sequence() + 1);
    } else if (command instanceof Command.Open) {
      return new Response.Opened(decodeAttempts(result));
    } else if (command instanceof Command.Commit) {
      return new Response.Committed(
          result.get("offset").asLong(), result.get("recordCount").asLong());
    }
    return new Response.Done();
  }

  static Response.Refused decodeRefusal(JsonNode problem) {
    return new Response.Refused(
        ErrorCode.valueOf(problem.get("code").asText()),
        problem.get("detail").asText(),
        decodeAttempts(problem),
        null,
        null);
  }

  private static List<AttemptInfo> decodeAttempts(JsonNode result) {
    return result.path("prepared").valueStream().map(OperationLines::decodeAttempt).toList();
  }

  private static AttemptInfo decodeAttempt(JsonNode attempt) {
    JsonNode epoch = attempt.get("epoch");
    return new AttemptInfo(
        new AttemptId(
            attempt.get("stream").asText(),
            attempt.get("producer").asText(),
            new Epoch(epoch.get(0).asLong(), epoch.get(1).asLong(), epoch.get(2).asLong()),
            attempt.get("writer").asText()),
        /* prepared= */ true,
        attempt.get("reference").asText(),
        attempt.get("startedAtMs").asLong(),
        attempt.get("recordCount").asLong(),
        attempt.get("idleMs").asLong());
  }
}
