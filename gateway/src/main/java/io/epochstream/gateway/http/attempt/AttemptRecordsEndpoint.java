package io.epochstream.gateway.http.attempt;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import io.epochstream.gateway.http.connection.HttpExchange;
import io.epochstream.gateway.http.format.JsonOutput;
import io.epochstream.gateway.http.format.RecordFormats;
import io.epochstream.gateway.http.request.IncomingRequest;
import io.epochstream.gateway.http.request.RefusalException;
import io.epochstream.gateway.http.request.TextValues;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.netty.handler.codec.http.HttpHeaderValues;
import java.util.List;
import java.util.Objects;

/** Serves the records of one undecided attempt, including one that the provisional view hides. */
public final class AttemptRecordsEndpoint {
  private static final int PAGE_BYTES = 1 << 20;
  private static final byte[] NEXT_SEQUENCE = "{\"nextSequence\":".getBytes(UTF_8);
  private static final byte[] ROLLBACK_COUNT = ",\"rollbackCount\":".getBytes(UTF_8);

  private AttemptRecordsEndpoint() {}

  public static void readRecords(HttpExchange exchange) {
    IncomingRequest request = exchange.getRequest();
    String stream =
        TextValues.checkStreamName(request.getParameter("stream"), exchange.getSettings().limits());
    String producer =
        Objects.requireNonNullElse(request.getParameter("producer"), AttemptId.DEFAULT_PRODUCER);
    Epoch epoch = parseEpoch(Objects.requireNonNullElse(request.getParameter("epoch"), ""));
    long sequence = request.getIntegerParameter("sequence", 0, 0, Epoch.MAX_COMPONENT);
    exchange.forwardRequest(
        new Query.Describe(stream),
        Response.Described.class,
        described -> {
          long incarnation = described.stream().incarnation();
          ContentKind kind = ContentKind.of(described.stream().contentType());
          exchange.forwardRequest(
              new Query.ReadStaged(stream, incarnation, producer, epoch, sequence, PAGE_BYTES),
              Response.StagedRecords.class,
              page -> sendPage(exchange, sequence, page, kind));
        });
  }

  private static void sendPage(
      HttpExchange exchange, long sequence, Response.StagedRecords page, ContentKind kind) {
    RecordBatch records = page.records();
    JsonOutput output = new JsonOutput(records.getSizeBytes());
    output.writeRaw(NEXT_SEQUENCE).writeNumber(sequence + records.getRecordCount());
    if (page.rollbackCount() > 0) {
      output.writeRaw(ROLLBACK_COUNT).writeNumber(page.rollbackCount());
    }
    RecordFormats.writeRecordsField(output, records, kind);
    exchange.sendBytes(
        200, HttpHeaderValues.APPLICATION_JSON, output.writeAscii('}').toByteArray());
  }

  private static Epoch parseEpoch(String text) {
    List<Long> components =
        Splitter.on(',')
            .splitToStream(text)
            .map(part -> TextValues.parseInteger("epoch", part, 0, Epoch.MAX_COMPONENT))
            .toList();
    if (components.size() != 3) {
      throw RefusalException.invalidRequest("epoch is \"%s\", expected RUN,TASK,ATTEMPT", text);
    }
    return new Epoch(components.get(0), components.get(1), components.get(2));
  }
}
