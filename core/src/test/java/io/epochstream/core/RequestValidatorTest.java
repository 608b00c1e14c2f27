package io.epochstream.core;

import static io.epochstream.core.Commands.JSON;
import static io.epochstream.core.Commands.STREAM;
import static io.epochstream.core.Commands.assertRefused;
import static io.epochstream.core.Commands.createId;
import static io.epochstream.core.Commands.createOpen;
import static io.epochstream.core.Commands.withProducer;
import static io.epochstream.core.Commands.withWriter;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Limits;
import io.epochstream.protocol.PlainProducer;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.ScanCursor;
import io.epochstream.protocol.StreamHash;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class RequestValidatorTest {
  private static final AttemptId ID = createId(1, 5, 1);
  private static final RecordBatch RECORD = RecordBatch.ofStrings("1");

  private final RequestValidator validator =
      new RequestValidator(new Limits(16, 4, 12, 100, 2, 1, 1, 1));

  static Stream<Request> listValidRequests() {
    return Stream.of(
        new Query.Describe("é".repeat(8)),
        new Query.Describe("a/../b c%" + Character.toString(0x1F600)),
        createOpen(ID, 1, 0, 4),
        new Command.Append(ID, 0, RecordBatch.ofStrings("1234", "1234", "1")),
        new Command.Append(ID, 0, RecordBatch.EMPTY),
        new Command.PlainAppend(STREAM, "", RecordBatch.EMPTY, true, null, null),
        new Command.Create(STREAM, JSON, new Expiry(0, Expiry.UNSET), RecordBatch.EMPTY, false),
        new Query.ListStreams(ScanCursor.START, "", true, 0, 1));
  }

  static Stream<Arguments> listInvalidRequests() {
    return Stream.of(
        Arguments.of("stream must not be empty", new Query.Describe("")),
        Arguments.of("control character U+000A at index 1", new Command.RenewTtl("a\nb")),
        Arguments.of(
            "writer is not valid Unicode",
            new Command.Commit(withWriter(ID, Character.toString(0xD800)))),
        Arguments.of("producer must not be empty", new Command.Commit(withProducer(ID, ""))),
        Arguments.of("startedAtMs is 0", createOpen(ID, 0)),
        Arguments.of("concurrentTasks contains 5", createOpen(ID, 1, 5)),
        Arguments.of("concurrentTasks contains -1", createOpen(ID, 1, -1)),
        Arguments.of("timeoutMs is -1", new Command.Open(ID, 1, List.of(), -1, JSON, "")),
        Arguments.of(
            "contentType contains", new Command.Open(ID, 1, List.of(), 0, "a/b\r\nX: y", "")),
        Arguments.of(
            "printable ASCII", new Command.Create(STREAM, "text/é", Expiry.NEVER, RECORD, false)),
        Arguments.of(
            "cannot both be set",
            new Command.Create(STREAM, JSON, new Expiry(1, 1), RECORD, false)),
        Arguments.of(
            "ttlMs is -2", new Command.Create(STREAM, JSON, new Expiry(-2, -1), RECORD, false)),
        Arguments.of(
            "not part of the conversation",
            new Command.Create("a\u001fm~side", JSON, Expiry.NEVER, RECORD, true)),
        Arguments.of("sequence is -1", new Command.Append(ID, -1, RECORD)),
        Arguments.of("recordCount is -1", new Command.Prepare(ID, -1, false)),
        Arguments.of("startedAtMs is -1", new Command.Abort(ID, -1)),
        Arguments.of("offset is -1", new Command.Trim(STREAM, 0, -1)),
        Arguments.of("offset is -1", new Query.Read(STREAM, 0, -1, 1)),
        Arguments.of(
            "at least one record",
            new Command.PlainAppend(STREAM, JSON, RecordBatch.EMPTY, false, null, null)),
        Arguments.of(
            "Producer-Seq is",
            new Command.PlainAppend(
                STREAM, JSON, RECORD, false, null, new PlainProducer("p", 0, 1L << 53))),
        Arguments.of(
            "cursor hash is",
            new Query.ListStreams(new ScanCursor(StreamHash.END, ""), "", true, 0, 1)),
        Arguments.of("limit is 0", new Query.ListAttempts(ScanCursor.START, true, true, 0, 0)));
  }

  static Stream<Arguments> listOversizedRequests() {
    return Stream.of(
        Arguments.of("stream has 18 bytes", new Query.Describe("é".repeat(9))),
        Arguments.of("reason has 17 bytes", new Command.Close(STREAM, 0, "r".repeat(17))),
        Arguments.of(
            "reference has 65537 bytes, above the limit of 65536",
            new Command.Open(ID, 1, List.of(), 0, JSON, "r".repeat(65_537))),
        Arguments.of("concurrentTasks has 3 elements", createOpen(ID, 1, 1, 2, 3)),
        Arguments.of(
            "a record has 5 bytes", new Command.Append(ID, 0, RecordBatch.ofStrings("1", "12345"))),
        Arguments.of(
            "records has 15 bytes",
            new Command.Append(ID, 0, RecordBatch.ofStrings("1234", "1234", "1234"))));
  }

  @ParameterizedTest
  @MethodSource("listValidRequests")
  void acceptsRequestsUpToTheLimits(Request request) {
    assertThat(validator.validate(request)).isNull();
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listInvalidRequests")
  void namesTheInvalidField(String expectedDetail, Request request) {
    assertThat(assertRefused(validator.validate(request), ErrorCode.INVALID_REQUEST).detail())
        .contains(expectedDetail);
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listOversizedRequests")
  void namesTheExceededLimit(String expectedDetail, Request request) {
    assertThat(assertRefused(validator.validate(request), ErrorCode.LIMIT_EXCEEDED).detail())
        .contains(expectedDetail);
  }
}
