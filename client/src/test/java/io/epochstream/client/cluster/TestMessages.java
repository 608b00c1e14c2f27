package io.epochstream.client.cluster;

import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import java.util.List;

/** Requests and responses for the tests of a channel's parts. */
final class TestMessages {
  static final String STREAM = "chat";
  static final Command.Open OPEN = createOpen(STREAM);
  static final Command APPEND = new Command.Append(OPEN.attempt(), 0, RecordBatch.ofStrings("a"));
  static final Command COMMIT = new Command.Commit(OPEN.attempt());

  /** This append has no producer, so a second application would store its record again. */
  static final Command PLAIN_APPEND =
      new Command.PlainAppend(
          STREAM, 7, "text/plain", RecordBatch.ofStrings("a"), false, null, null);

  static final Response OPENED = new Response.Opened(List.of());
  static final Response APPENDED = new Response.Appended(1);

  private TestMessages() {}

  static Command.Open createOpen(String stream) {
    AttemptId attempt = new AttemptId(stream, "workflow", new Epoch(1, 1, 1), "writer");
    return new Command.Open(attempt, 1, List.of(), 0, "text/plain", "");
  }

  static Response.Refused createRefusal(ErrorCode code) {
    return new Response.Refused(code, "scripted");
  }

  static ErrorCode getErrorCode(Response refusal) {
    return ((Response.Refused) refusal).code();
  }
}
