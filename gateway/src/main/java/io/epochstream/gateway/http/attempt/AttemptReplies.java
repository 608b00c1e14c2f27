package io.epochstream.gateway.http.attempt;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochstream.gateway.http.format.JsonOutput;
import io.epochstream.gateway.http.format.JsonReplies;
import io.epochstream.protocol.Response;
import java.util.Arrays;
import java.util.List;

/** Encodes the replies of {@link AttemptEndpoint}. The frequent ones never become a JSON tree. */
final class AttemptReplies {
  private static final int TYPICAL_RESULT_BYTES = 48;
  private static final byte[] RESULTS = "{\"results\":[".getBytes(UTF_8);
  private static final byte[] INDEX = "{\"index\":".getBytes(UTF_8);
  private static final byte[] STATUS_OK = "\"status\":200}".getBytes(UTF_8);
  private static final byte[] PREPARED = "\"prepared\":".getBytes(UTF_8);
  private static final byte[] NEXT_SEQUENCE = "\"nextSequence\":".getBytes(UTF_8);
  private static final byte[] OFFSET = "\"offset\":".getBytes(UTF_8);
  private static final byte[] RECORD_COUNT = ",\"recordCount\":".getBytes(UTF_8);
  private static final byte[] EMPTY_ARRAY = "[]".getBytes(UTF_8);

  private AttemptReplies() {}

  /** Returns the reply to one operation that has succeeded. */
  static byte[] encodeSuccess(Response response) {
    JsonOutput output = new JsonOutput(TYPICAL_RESULT_BYTES).writeAscii('{');
    writeFields(output, response);
    return output.writeAscii('}').toByteArray();
  }

  static byte[] encodeBatch(List<Response> results) {
    JsonOutput output =
        new JsonOutput(TYPICAL_RESULT_BYTES * (results.size() + 1)).writeRaw(RESULTS);
    for (Response result : results) {
      if (output.getSize() > RESULTS.length) {
        output.writeAscii(',');
      }
      writeResultFields(output.writeAscii('{'), result);
    }
    return output.writeAscii(']').writeAscii('}').toByteArray();
  }

  static void writeResultLine(JsonOutput output, long index, Response result) {
    writeResultFields(output.writeRaw(INDEX).writeNumber(index).writeAscii(','), result);
    output.writeAscii('\n');
  }

  /** Writes the members of a batch's result, and its closing brace. */
  private static void writeResultFields(JsonOutput output, Response result) {
    if (result instanceof Response.Refused refusal) {
      byte[] problem =
          JsonReplies.serialize(JsonReplies.createProblem(refusal.code().getHttpStatus(), refusal));
      output.writeRaw(Arrays.copyOfRange(problem, 1, problem.length));
      return;
    }
    int fieldsIndex = output.getSize();
    writeFields(output, result);
    if (output.getSize() > fieldsIndex) {
      output.writeAscii(',');
    }
    output.writeRaw(STATUS_OK);
  }

  private static void writeFields(JsonOutput output, Response response) {
    if (response instanceof Response.Appended appended) {
      output.writeRaw(NEXT_SEQUENCE).writeNumber(appended.nextSequence());
    } else if (response instanceof Response.Committed committed) {
      output.writeRaw(OFFSET).writeNumber(committed.offset());
      output.writeRaw(RECORD_COUNT).writeNumber(committed.recordCount());
    } else if (response instanceof Response.Opened opened) {
      output.writeRaw(PREPARED);
      output.writeRaw(
          opened.prepared().isEmpty()
              ? EMPTY_ARRAY
              : JsonReplies.serialize(JsonReplies.describeAttempts(opened.prepared())));
    }
  }
}
